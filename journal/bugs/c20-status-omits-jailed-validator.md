# C20: `tuvalo status` turned healthy once a dead validator was jailed

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

With one of five validators down and jailed, it exited with 0 and listed four.

## Cause

It read only the validator set.

## Fix

It also reads `/v1/staking` from the validator with the newest state, and lists each jailed validator with that problem. The chain
is degraded until the validator returns or leaves.

## Tests

"a jailed validator degrades the status, and its node serves no old state" in `tests/key_rotation.test.js`, which fails on 0.4.0.
The tester's script passes.

## Cost

One more request, and one more timeout if a jailed host is silent.

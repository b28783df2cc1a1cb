# V11: a jailed node said that it was active

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

After a restart, `stake show` at a jailed validator's node said `active`, and `stake unjail` was refused for that reason. Cut off
until it was jailed, it reported a halt.

## Cause

Peers dropped the node before it learned of the next epoch, and the state endpoints answered from any loaded state.

## Fix

Peers keep former members on the sync mesh (see D2 and K23), so the node learns the validator set, and logs that it is not in it.
The staking, market and record endpoints then answer 503 with that cause, as they do while the node catches up. A refusal from a
node that is not live states the age of its state, and `stake show` warns of an old one.

## Tests

"a jailed validator degrades the status, and its node serves no old state" in `tests/key_rotation.test.js`, which fails on 0.4.0.
Both of the testers' scripts pass.

## Cost

`stake unjail` needs another validator's URL. A node outside the set has no lane, so it could never send the request.

## A regression

Once version 3 waited for each peer's fork check without a timeout, a jailed node never learned of its jailing: it sent the check on the live
mesh, which peers refuse. A node that reaches no quorum sends it on the sync mesh too. The same test showed it, in 5 of 5 runs.

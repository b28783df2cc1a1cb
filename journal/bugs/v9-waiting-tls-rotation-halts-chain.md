# V9: TLS rotations in one epoch halted the chain

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

Three of four firms asked for new TLS keys, saw them in `/v1/staking`, and replaced `tls.key` at the next epoch, as documented.

## Cause

Only one change had applied, but the endpoint showed requested keys as current. Peers refused the other two nodes, so no epoch
could come that would apply their changes.

## Fix

Peers accept and dial a validator's requested TLS key as well as the one in force, so an early switch costs no vote. `/v1/staking`
shows what is in force, with the rest under `requested`, and `stake show` names the changes that wait. No protocol version is
needed.

## Tests

"validators that switch TLS keys before they are in force keep the chain live" in `tests/key_rotation.test.js`, which fails on
0.4.0. The tester's script passes.

## Cost

Traders still pin the key in force, so they use other validators until an early switcher's change applies. The keys and addresses
in `/v1/staking` change meaning while a change waits.

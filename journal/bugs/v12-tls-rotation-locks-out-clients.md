# V12: TLS rotations locked out clients that start from the genesis

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

Once every genesis validator had rotated its TLS key, `--genesis` terminals and new gateways could not connect.

## Cause

The client dialled the validators of its newest known set only with that set's keys.

## Fix

A client that reaches nobody also tries each address whose handshake failed as a seed. Trying all of them broke five client tests:
a seed's status ended slow logins. A seed connection pins no key and only fetches epoch proofs, which are verified against the
genesis.

## Tests

"a trader connects with the genesis after every TLS key is rotated" in `tests/key_rotation.test.js`, which fails on 0.4.0. The
tester's script passes.

## Cost

More connection attempts while no validator answers.

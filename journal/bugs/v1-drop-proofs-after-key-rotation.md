# V1: no drop proofs after a consensus key rotation

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

Three of four validators rotated by the documented steps, without a restart afterwards. Dropped orders then never ended.

## Cause

The ingress signed drop statements with the key that was in force when it started. Clients check them against the statement's
epoch.

## Fix

The ingress holds all of the node's consensus keys, and signs with the one that the requested epoch names. It signs nothing for an
epoch that it does not know or that names none of them, because a client would take that for a forgery. The node's other signers
already chose their key by epoch.

## Tests

`IngressTest.SignsADropStatementWithTheKeyOfItsEpoch` fails when the ingress is changed back to sign with its first key. The tester's
script passes.

## Cost

None.

# V13: a TLS rotation silently disconnected verifiers

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

After the documented steps, the validator had no verifier and its log said nothing.

## Cause

A verifier admits validators by TLS key. The steps omitted its configuration, and the validator logged a failed connection only at
debug level, or not at all.

## Fix

The steps add the new key to each verifier first, which accepts several. A validator warns once of each verifier that it cannot
use, with the key to list. Keeping the old key for verifiers was rejected: a key is rotated so that it stops working.

## Tests

"a validator names the key that its verifier does not accept" in `tests/key_rotation.test.js`, which fails on 0.4.0. The tester's
script follows the old steps, and passes because the fault is reported.

## Cost

One more step for operators with verifiers. Without it they still disconnect, and the validator checks proofs on its own cores.

# V13: a TLS rotation silently disconnected verifiers

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

After the documented steps, the validator had no verifier and its log said nothing.

## Cause

A verifier admits validators by TLS key. The steps omitted its configuration, and the validator logged a failed connection only at
debug level, or not at all.

## Fix

A validator with verifiers keeps its TLS keys in `retained-keys`, under the storage key. If a verifier refuses the current key, it tries the earlier
ones, and warns with the key to list. The old key still stops working: at peers with the rotation, and at a verifier when its list changes.

The first attempt only added a step to the documents and a warning, so the old steps still disconnected the verifiers.

## Tests

"a validator keeps its verifier through a TLS rotation, and names the key to list" in `tests/key_rotation.test.js`, which fails on 0.4.0. The
tester's script passes with its verifier connected.

## Cost

The disk together with `storage.key` reveals such a validator's TLS keys. If the disk is lost before the verifiers list the new key, they
disconnect, and the log says so.

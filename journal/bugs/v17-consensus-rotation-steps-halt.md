# V17: the steps of a consensus key rotation could halt the chain

## Found by

An independent tester (a model).

## How it showed

Three of four firms rotated in one epoch, and overwrote their old keys at the next boundary, as the steps said. Only one change
had applied, so half of the stake was gone for good.

## Cause

A change can wait for several boundaries, and the only copy of the key in force was the file that the steps overwrite.

## Fix

A node that starts with two keys, or sees a request to replace its key, stores the key in force in `retained-keys`, under the storage key. It
signs with that copy if it starts with only the successor, and deletes it with the first certified result under the successor. A node with any
other key ignores the copy, and so does a cloned disk ([V25](v25-retained-key-signs-twice.md)).

The first attempt only changed the steps.

## Tests

"validators that overwrite consensus keys in force keep the chain live" and "a validator deletes its retained consensus key once the new one is
in force" in `tests/key_rotation.test.js`. On 0.4.0 both stop at the missing file. The tester's script, which halted the chain, passes.

## Cost

During a rotation, the disk together with `storage.key` reveals the outgoing key. The core thread waits for one synced write per request.

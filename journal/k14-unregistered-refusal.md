# K14 (open): an unregistered account's refusal can be reported as a drop

## Found by

A model that read the documentation.

## How it showed

If the pushed refusal is lost, the action ends as `dropped`. It had no effect either way, but the reason is lost.

## Cause

The chain keeps no trace of such an update, so drop statements do not name it.

## Fix

None. A trace would let any key, with no deposit, add to the replicated state.

## Test

"known issue K14" of `sdk/typescript/test/sdk-state.test.js`, expected to fail.

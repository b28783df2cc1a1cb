# K14: an unregistered account's refusal was reported as a drop

## Found by

A model that read the documentation.

## How it showed

If the pushed refusal was lost, the action ended as `dropped`. It had no effect either way, but the reason was lost.

## Cause

The state keeps no trace of such an update, so no drop statement names it and no later update links to it.

## Fix

The block's result still holds it. A validator that is asked for updates from before an account's registration scans the next
41 heights, one action's life. Both SDKs note up to which height the account may have been unregistered. Before they drop an
action that such a block could hold, they ask more than a third of stake for that scan. A trace in the state was rejected,
because any key could then add to it without a deposit.

A validator of release 0.4.0 does not scan, and after about 7 minutes none holds the blocks. The action then ends as `dropped`.

## Test

"K14" of `sdk/typescript/test/sdk-state.test.js`, which was the expected failure, and `RefusalSearchTest.*`. The simulator no longer
accepts such a drop ([T4](t4-simulator-exceptions.md)).

## Cost

A drop within 40 blocks of a registration takes one more round trip. The scan is up to 41 lookups.

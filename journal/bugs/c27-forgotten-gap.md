# C27: one cut-off validator hid missed updates

## Found by

An independent tester (a model).

## How it showed

After a long stop, a gateway listed a filled order as NEW, and never reported missed updates.

## Cause

The others had pruned the update, so the fetch reached the cut-off validator. Three empty replies from its old state
cleared the suspected gap.

## Fix

An empty reply counts only from a validator that has reached the gap. TypeScript asks only the validator that reported
the gap, so it lacks the mistake.

## Test

`LaggingValidatorTest.AValidatorThatIsCutOffDoesNotHidePrunedUpdates` fails without the fix. The tester's case passes.

## Cost

None.

# C34: commands called a partly connected chain stalled

## Found by

An independent tester (a model).

## How it showed

With one validator down and two cut from each other, blocks went on, and most commands sent nothing.

## Cause

Those two say `stalled` while they finalize blocks, and hold over a third of stake.

## Fix

While it synchronizes, the C++ client counts a validator as stalled only once its height has stood still for 700 ms, and
moves to one that shows a new block. A running client of such a validator still says `stalled` until it has moved.

## Test

`LaggingValidatorTest.ValidatorsThatSayStalledWhileTheirHeightRisesShowNoHalt`, which was not run without the fix.

## Cost

During a halt, each command takes at least 0.7 s.

# C34: commands called a partly connected chain stalled

## Found by

An independent tester (a model).

## How it showed

With one validator down and two cut from each other, blocks went on, and most commands sent nothing.

## Cause

Those two say `stalled` while they finalize blocks, and hold over a third of stake.

## Fix

While it synchronizes, the C++ client counts a validator as stalled only once its height has stood still for 700 ms, and
moves to one that shows a new block.

A running client of either SDK stays `live` while results keep arriving in step with their block times, for at most 6 s after a status with a
low age, and moves meanwhile. The TypeScript SDK had never left such a validator. The reported age stays the validator's upper bound.

## Test

`LaggingValidatorTest.ValidatorsThatSayStalledWhileTheirHeightRisesShowNoHalt`, which fails without the 700 ms, and
`ARunningClientLeavesValidatorsThatOverstateAgesWithoutSayingStalled`, which fails without the rule for running clients. The tests "C34" of
`sdk-protocol.test.js` and `sdk-faulty-validator.test.js` fail without theirs.

## Cost

During a halt, each command takes at least 0.7 s.

# C52: `evidence submit` exited with 1, and the validator was then slashed

## Found by

An independent tester (a model).

## How it showed

The command timed out in a halt with exit code 1, which means no effect. The evidence executed when blocks resumed.

## Cause

The fix of C15 set the exit code in the staking and vote commands only.

## Fix

Both evidence commands exit with 3 if their record may take effect.

## Tests

`SlashingTest.EvidenceThatIsSubmittedInAHaltExitsWith3`. The tester's script passes.

## Cost

A new exit code.

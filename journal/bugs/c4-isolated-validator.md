# C4: commands called a live chain stalled

## Found by

An independent tester (a model).

## How it showed

With one of four validators cut off, a quarter of the commands failed with "the chain is stalled".

## Cause

The first validator's status was taken for the chain's.

## Fix

While it [synchronizes](c2-stop-default.md), the client asks every validator. It reports a stall only if over a third of
stake is stalled, or every validator that it can reach is, and then reads from the highest of them.

## Test

`LaggingValidatorTest.SynchronizingPassesAValidatorThatIsCutOff` and the other `Synchronizing*` tests fail
on the old client, with a wait for its first status in place
of the new call. The tester's cases
pass.

## Cost

That of C2. In the first 1.5 s of a halt a command waits for the verdict, and for up to 3 s more if most validators are
silent.

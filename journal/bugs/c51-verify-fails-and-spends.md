# C51: `withdrawal verify` exited with 1 and had spent the withdrawal

## Found by

An independent tester (a model).

## How it showed

With `--spent-dir` and standard output on a full disk it exited with 1, and the retry said "already used". Release 0.4.0 does the same.

## Cause

The id was recorded, and then the failed write got the exit code of a refused proof.

## Fix

It exits with 3, says that the proof is accepted, and tells how to print it. The record stays, because a part of the output may have been
read and acted on. Trading, staking and evidence commands exit with 3 in this case too. The other commands that print after an effect create
local files or act on a devnet, and are unchanged.

## Tests

C51 in `tests/command-effects.test.js`, which fails without the fix. The tester's script passes.

## Cost

A new exit code.

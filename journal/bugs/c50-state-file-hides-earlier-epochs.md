# C50: a statement was "proven complete" without its early epochs

## Found by

An independent tester (a model).

## How it showed

One run of `history` had `--from-epoch` and a state file. The next had `--prove-complete` and no `--from-epoch`. It printed 1 of 3 entries
as proven complete, and named no epoch. Release 0.4.0 does the same.

## Cause

The file's first epoch was compared with the option only if the option was given.

## Fix

Without the option the first epoch is 1, and a file that starts later is refused with both remedies. `disclosure create` shares the code.
The summary of a statement that leaves out epochs says so.

## Tests

C50 in `tests/command-effects.test.js`, which fails without the fix. The tester's script passes.

## Cost

A script that gave `--from-epoch` only on its first run must give it on each.

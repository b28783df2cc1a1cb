# S9: a dotted TOML key crashed disclosure verify

## Found by

An independent tester (a model).

## How it showed

A file of 80 KB with one key of 40,000 parts ended the command with SIGSEGV.

## Cause

The TOML library recurses once per part, and limits only the nesting of values.

## Fix

Every TOML file is scanned first, and a key of more than 16 parts is refused. Dots in strings and comments do not count.

## Test

The test "S9" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.

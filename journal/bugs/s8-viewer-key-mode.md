# S8: a viewer key that others could read was accepted

## Found by

An independent tester (a model).

## How it showed

`history` read a viewer key file of mode 644.

## Cause

It was read as public text, by the gateway too.

## Fix

It is read as a secret, like every other key file.

## Test

The test "S8" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

Such files need `chmod 600`.

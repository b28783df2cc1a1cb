# C25: a URL in a descriptor stopped every default observer

## Found by

An independent tester (a model).

## How it showed

One firm gave `--http-address http://HOST:PORT`. The chain ran, and every observer without `[[upstreams]]` exited.

## Cause

`descriptor` and `genesis assemble` took any text as an address, and the observer failed on any malformed one.

## Fix

Both commands require HOST:PORT. An existing genesis stays readable.

## Test

The test "C25" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.

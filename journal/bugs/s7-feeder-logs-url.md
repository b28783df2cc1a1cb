# S7: the feeder logged a source's API key

## Found by

An independent tester (a model).

## How it showed

A timeout was logged with the URL's path, which held the key.

## Cause

The HTTP client's error names the request. The error for a malformed URL also quoted it.

## Fix

The feeder keeps only the cause of a failed request, and quotes no URL when it refuses one.

## Test

The test "S7" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None. Keys in old logs should be replaced.

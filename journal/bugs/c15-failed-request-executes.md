# C15: a staking command failed although its request executed

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

A proxy dropped the reply to `POST /v1/records`. `stake unbond` exited with 1, and the retry unbonded twice.

## Cause

A transport error of the first submission was a plain failure, and so was any error while polling.

## Fix

A request executes at most once, so the command resends it and polls through errors, 429 and 503 until its timeout. It exits with
1 only if no copy can have been accepted, and otherwise with 3. `stake withdraw` had the same mistake when the withdrawal executed
and its proof failed: it exits with 3 and says so.

## Tests

The first two tests of `tests/operator_requests.test.js`, which fail on 0.4.0. The tester's script passes.

## Cost

A new exit code. A server that fails during a submission holds the command until `--timeout`.

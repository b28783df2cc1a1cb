# C9: one lagging validator made a valid key not authorized

## Found by

An independent tester (a model).

## How it showed

A key that was authorized while one validator was cut off failed in a quarter of the commands.

## Cause

The first refusal ended `Trader::connect`. The same went for `on_login`, for reads and for the tally of a drop proof.
All of them also took the logout of a renewed key for a refusal.

## Fix

`Trader::connect` [synchronizes](c2-stop-default.md) before the login. A refusal counts only from a validator that has
reached the known height and is not stalled. After a logout the client logs in again at once, and reports only that
answer.

## Test

`LaggingValidatorTest.AStalledValidatorDoesNotDecideThatAKeyIsNotAuthorized` and `TheLogoutOfARenewedKeyIsNoRefusal`
fail on the old client. The tester's case passes.

## Cost

A revocation is reported one round trip later.

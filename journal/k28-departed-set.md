# K28 (partly open): SDKs trusted a departed validator set for two epochs

## Found by

A model that read the documentation.

## How it showed

A third of an ended epoch's stake could certify a result of any height until the second epoch after it was announced.

## Cause

Only epoch proofs bounded an epoch's heights.

## Fix

In both SDKs every verified result bounds all earlier epochs. A client of an honest validator thus stops trusting the
old set within about a second of the boundary.

A client that has seen no result of the next epoch still trusts the old set, because an epoch proof does not name the
boundary's height. The C++ statement reader keeps the old bound.

## Test

`EndedEpochTest.ItsSetCannotCertifyAboveAResultOfTheNextEpoch` fails without the fix.
`EndedEpochTest.KnownIssueK28ItsSetIsTrustedUntilAResultOfTheNextEpochIsSeen` is expected to fail. The TypeScript bound
has no test of its own.

## Cost

None.

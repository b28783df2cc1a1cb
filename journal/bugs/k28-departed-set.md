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

An epoch's proof also bounds the epoch before it, at 512 blocks above the proof's result. A proof of completeness rested on
the certificates of old epochs. Its headers must form one chain up to a header that is proven against the tip, as entries already were.

## What no fix can change

A node can withhold the next epoch's proof, or all after it. The reader then gets the same bytes as on a chain that halted there and has
resumed under the same set, which it must accept. Only a second source can tell the two apart: a saved statement, or an honest node.

## Tests

`EndedEpochTest.ItsSetCannotCertifyAboveAResultOfTheNextEpoch`, `ItsSetCannotCertifyFarAboveTheProofOfTheNextEpoch`, which was the expected
failure, and `StatementTest.CertifiedHeadersOutsideTheHistoryOfTheTipProveNoCompleteness`, which fails without the proof against the tip. Both tests of `sdk-ended-epoch.test.js` fail without the fix.
`EndedEpochTest.KnownIssueK28ItsSetIsTrustedWhileTheProofOfTheNextEpochIsWithheld` is expected to fail.

## Cost

One more lookup for each epoch that is proven complete.

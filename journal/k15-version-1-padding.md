# K15: a peer could pass a version 1 update off as padding

**Found by** a reading of the documents and the code (a model). No run showed it.

**Cause.** A version 1 padding leaf is a pseudorandom value that only the epoch key can tell from an update's hash.

**Fix.** The backfill recomputes the padding if it has that key. **Still open:** without the key it cannot, and no format of
version 1 would let it. A read of that update then fails, and the SDK asks another validator.

**Tests and runs.** `Version1UpdatesTest.EpochKeyTellsAnUpdateFromPadding`. Expected to fail:
`KnownIssueK15UpdatePassesAsPaddingWithoutTheEpochKey`.

**Cost.** None for later versions.

# K15: a peer could pass a version 1 update off as padding

**Found by** a reading of the documents and the code (a model). No run showed it.

**Cause.** A version 1 padding leaf is a pseudorandom value that only the epoch key can tell from an update's hash.

**Fix.** The backfill recomputes the padding if it has that key. Without it, no hash tells the two apart. The validator then stores a height's updates
only once more than a third of the current stake has sent the same list. Until then it reports the height as missing.

**Tests and runs.** `Version1UpdatesTest.EpochKeyTellsAnUpdateFromPadding`, and `Version1Backfill.PeerCannotPassAnUpdateOffAsPaddingWithoutTheEpochKey`, which
runs whole ledgers on a version 1 chain.

**Cost.** Such heights are downloaded from several peers, and are not copied if a third of stake or less retains them. None for later versions.

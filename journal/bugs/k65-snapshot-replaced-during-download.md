# K65: a snapshot is replaced before its download ends

**Found by** a developer (a model), reading the code for the mistake of [K46](k46-slow-link-never-downloads-snapshot.md).

**Cause.** Peers kept two snapshots, so a download had 10 to 20 s with the default interval, and then began again on a newer one. At 1 MB/s a state of over 20 MB never arrived.
After a download of over 30 s, the validator would also have started the next at once, and ended as far behind.

**Fix.** A request for a chunk keeps that snapshot's files for six more intervals. The store retains at most two such snapshots, which are not offered and hold back no pruning.
The download goes on while more than a third of stake has not denied a chunk, so an honest source is left. Another download must gain twice the lag that the last one left. No message changes.

**Test.** `CatchUpTest.ADownloadOutlastsTheOfferOfItsSnapshot`.

**Cost.** Disk for up to two more snapshots. Faulty members can occupy both, and peers of release 0.6.0 retain none. A download then has two intervals, as before.

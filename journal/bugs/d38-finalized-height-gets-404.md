# D38: the block of the reported finalized height got 404

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** On an idle chain, `/v1/blocks/H` answered "not final here" just after `/v1/status` had named H.

**Cause.** The height is published when it is certified, and another thread stores it a moment later.

**Fix.** While the store is behind the reported height, a request that would get 404 is answered again behind the pending writes. A final height that awaits its backfill now says so.

**Rejected.** Reporting only stored heights over HTTP would leave the same 404 for a height that an SDK has just called saved. Publishing after the write would put the disk on the path to finality.

**Test.** `PublicApi.AReportedHeightIsServedOnceItsPendingWriteHasRun`.

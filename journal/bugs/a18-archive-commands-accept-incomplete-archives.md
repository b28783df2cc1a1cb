# A18: `archive verify` and `copy` exited with 0 for incomplete archives

**Found by** an independent tester (a model), on real processes of release 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| A gap passed when the server answered 503 behind it | Any failed probe or listing counted as an absence | Only 404 and `ENOENT` do |
| A gap of three groups passed over HTTP | Probes at distances 1, 2 and 4 | Every group up to 64, and then steps of a 64th of the distance: about 860 requests |
| A truncated backup passed with an observer's `--url` | An observer never prunes, so it continues any archive | Some validator of the newest proven set must continue it |
| `copy` from an unmounted source | A source with nothing looked like one with nothing new | It must hold the copy's first or last group |

**Rejected.** Requiring the archive to reach the chain's tip would fail every backup that is two minutes old. Probing every group up to the height that the clock allows is exact, but takes 615,000 requests
for each year that an archive is stale. So without `--url`, a few segments far behind a long gap on an HTTP server can still be missed. The command then names the last height that it verified.

**Tests.** `ArchiverTest.NeitherAnErrorNorAGapNorAnAbsentSourceIsTheEndOfAnArchive` and `ATruncatedArchiveDoesNotReachAPrunedNode`.

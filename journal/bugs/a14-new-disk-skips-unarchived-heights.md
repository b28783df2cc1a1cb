# A14: replacing each disk lost the blocks that an archive lacked

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** An upload job missed one segment, and the validators rightly stopped pruning below it. Each disk was then replaced as documented. Each new disk was healthy at once, and answered 410 for those
heights. After the fourth, no node had them.

**Cause.** The archiver reasoned that nothing is deleted where nothing is stored, so on a new disk it checked three groups and skipped the rest. But raising `first_height` also stops the backfill, and that
deletes the last copy one disk later. Health had the same mistake: it took the newest archived group for proof of all lower ones.

**Fix.** A node skips a group unchecked only if every other member has denied holding it. It checks every other group in every archive, or fetches it. Health waits for every gap that is not lost.

| Option | Verdict |
|---|---|
| Check the whole archive before health | 10 hours of CPU and 5 TB for each year of history, for heights that no peer could supply anyway |
| Fetch all that any peer holds, and prune it as usual | Simplest. But a peer without archives holds all history, which would fill the new disk before pruning reached it |
| Ask peers for their first height | `PeerStatus` must keep its encoding during a rolling upgrade, and a denial already names the next lower height |
| **Fetch expired heights at one reply per second while the archives answer, and at full speed once one fails** | Chosen. The slow fetch finds where the peers' history ends |

**Cost.** A new disk was healthy in seconds, and now needs its whole retention: about an hour at the defaults, by arithmetic (550 GB at 128 MiB/s). It votes and serves meanwhile, and the documented procedure
already waited for that through `tuvalo status`. While a member is down no height counts as denied, so the new disk checks the archives from height 1.

**Tests.** `ArchiverTest.AnEmptyDiskSkipsOnlyWhatTheArchiveReaches`, `HistoryTest.HeightsCountAsHeldUntilEveryMemberHasDeniedThem`.

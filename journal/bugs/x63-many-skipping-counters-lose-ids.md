# X63: many interleaved counters that skip ids lost a few

**Found by** an independent tester (a model), on the exchange library. Release 0.5.0 has it too.

**How it showed.** A search covered 2 to 16 counters, 100 to 10,000 USD and 1 to 50 orders a block. In 4 of 243 layouts, 36 to 138 of 80,000 new ids got `client_order_id_too_old`.
All four had 10 or 12 counters that skip a tenth of their ids. No id executed twice.

**Cause.** The candidate steps of a window are the distances from its first run to the next 16, divided by 1, 2 and 3. Where ids are skipped, the true step can be missing while a multiple
is a candidate. A multiple describes the ids equally well, but takes several series for each counter. In the failing seed, counters of step 100 had 12 series of step 200 and 15 of step 300.
That filled the account's 32, so the slowest counters got none and their gaps closed. An earlier guess had blamed the end of a slow counter.

It needs a compaction at an unlucky moment: without the periodic one of every 1,024 blocks, none of 1,728 histories failed.

**Fix.** The chosen step is divided by 2, 3, 5 and 7 for as long as the result describes the window equally well. This is a rule of protocol version 4.

| Histories of 10,000 ids, on `UsedIds` alone | With a refused id: before | After |
|---|---|---|
| 4,500: 5 to 16 counters, 2 to 20% skipped, three steps | 17 | 0 |
| 2,880 that were drawn after the fix: 3 to 16 counters, 5 to 50% skipped, four steps | 17 | 0 |

The search still samples, so these numbers are no proof for every pattern. A miss refuses a new id and never accepts a used one.

**Test.** `ClientOrderIds.EightCountersWithManyRefusalsKeepTheirIds`.

## Protocol version 5

**Open.** An independent tester (a model) showed that 16 counters that skip 70% of their ids get 0.7% of new ids refused. With every residue in use, a window of 128 runs has too few ids to show that one counter is absent.
A further window of 256 runs lowered the failing histories from 60 to 24 of 240 (4 to 16 counters, 10 to 85% skipped, 100 USD). That only moves the limit, so it was not kept. A fix needs the client to declare its counter.
`ClientOrderIds.KnownIssueX63CountersThatSkipMostIdsLoseNewOnes` is expected to fail.

# X62: other accounts' ids could cost a lagging counter its ids

**Found by** an independent tester (a model), on the exchange library, in an attack on the fix of [X55](x55-client-order-ids-stall-a-block.md). No release had it.

**How it showed.** 3,000 accounts sent 2 orders a block each, with ids that make the search for counters expensive. The queue stayed full, and a bystander with 16 counters reached
over 40,000 runs before its turn. It then got `client_order_id_too_old` for 8,631 of 75,000 new ids. Without any queue, five counters that skip a tenth of their ids lost 837 of 80,000. No id executed twice.

**Cause.** The search used its 2^20 probes on finding series, and had none left to move the runs into them. The gaps between those runs then closed.

**Fix.** Half of the remaining probes are kept for moving runs. A search that runs out of probes, and has moved an eighth of the runs, closes no gap and continues in the next compaction.
The bound on one compaction is unchanged. Both cases now lose no id.

**Test.** `IdCompaction.AccountThatWaitsKeepsTheIdsOfALaggingCounter` fails without the fix.

# G10: Trade ids restarted at 1 after the journal was deleted

**Found by.** An independent tester (a model).

**Symptom.** A client that paged from its last id missed every new trade.

**Cause.** The ids were local counters.

**Fix.** Trade and income ids follow from the chain ([G35](g35-restore-lowers-trade-ids.md)). An open order's earlier
`orderId` cannot be recovered, and answers -1007 instead of -2011.

**Test.** `tests/gateway/gateway_journal.test.js`, "trade and income ids rise across the deletion of the journal". It fails
on release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** Ids are larger, and jump.

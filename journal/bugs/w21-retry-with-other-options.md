# W21: A reduce-only order was confirmed by an earlier plain one

**Found by.** An independent tester (a model).

**Symptom.** After a lost reply, the trader ticked *Reduce only* and sent the order again. The ticket said that it had arrived.

**Cause.** A retry is matched without its options, which a reload resets, and nothing compared them afterwards.

**Fix.** The ticket says what the earlier order has, and that the new one was not placed. Placing it would execute twice
whenever a reload or a changed position resets the option. The tester's script expects that second order, and so still reports
the bug. The gateway does not show an order's slippage, so that is not compared.

**Test.** `tests/web/ticket.test.js`, "a retry with other options says that the earlier order lacks them".

**Cost.** None.

**Without the fix.** The test fails if the options are not compared. With the fix, the tester's script shows "had arrived, and is not
reduce-only. The order with your other options was not placed", which matches the chain, and still exits with 1.

**Later.** [The page no longer retries](../decisions/unresolved-actions.md), which replaces this fix.

# W20: The page took an earlier order for the outcome of a later one

Found by an independent tester (a model).

With a typed id that was used before and a lost reply, a refused stop "had arrived". The stored entry has the time of its
first attempt, and older orders do not count. Test: `tests/web/ticket.test.js`, "an earlier order with a typed id". It was
not run without the fix. Cost: none. A retry that differs only in reduce-only, time in force or slippage still counts as the
same order, because a reload resets those.

**Later.** [The page no longer retries](../decisions/unresolved-actions.md), which replaces this fix.

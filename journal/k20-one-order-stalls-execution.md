# K20: one trader can delay a block for everyone (open in part)

**Found by** the project's measurements ([bystanders](bystanders.md)). One order that filled 65,536 others delayed its block by 0.2 s, and skipping 4 million cancelled orders takes up to 0.45 s.

**Cause.** One order got more match steps than a block can settle in its slot. Skipping a cancelled order uses no step.

**Fix of the sweep.** In version 3 an order gets at most 8,192 shared steps, the size at which those measurements met 100 ms. `measure_sweep` takes 4 ms instead of 22. The delay on a devnet was not measured again.
`Limits.OneOrderFillsNoMoreThanABlockCanSettle` shows it, and `MatchStepsAreBoundedPerBlock` keeps version 2's sweep.

**Cost.** What an order cannot fill from 9,216 others is cancelled with `match_limit`.

**The skipping is open.** No attempt was built, for these reasons:

- A cancel-all must act at once, so a taker must get past every cancelled order before the best open one.
- A meter does not remove that work. It refuses orders, stops and liquidations in those books until the work is done, which takes longer than the stall, and one trader can fill every book.
- A book that drops an account's orders as a whole still skips one entry per account, market and side. One block of 7,500 cancel-alls in 120 markets makes 1.8 million.

What remains is to refuse cancels or to hold fewer orders than promised. Each order is skipped once, and beyond an account's first 16 needs 1 USD of collateral.
`BulkCancel.KnownIssueK20TakerSkipsAnyNumberOfCancelledOrders` is expected to fail.

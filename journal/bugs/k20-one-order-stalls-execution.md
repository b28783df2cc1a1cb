# K20: one trader can delay a block for everyone (open in part)

**Found by** the project's measurements ([bystanders](../decisions/bystanders.md)). One order that filled 65,536 others delayed its block by 0.2 s, and skipping 4 million cancelled orders takes up to 0.45 s.

**Cause.** One order got more match steps than a block can settle in its slot. Skipping a cancelled order uses no step.

**Fix of the sweep.** In version 3 an order gets at most 8,192 shared steps, the size at which those measurements met 100 ms. `measure_sweep` takes 4 ms instead of 22. The delay on a devnet was not measured again.
`Limits.OneOrderFillsNoMoreThanABlockCanSettle` shows it, and `MatchStepsAreBoundedPerBlock` keeps version 2's sweep.

**Cost.** What an order cannot fill from 9,216 others is cancelled with `match_limit`.

**The skipping is open.** A cancel-all must act at once, so a taker must get past every cancelled order before the best open one.

A meter was built: 65,536 skips per block, and `match_limit` beyond them. 40 accounts cancelled 4 million orders in front of one open order, and a bystander tried to trade with that one in each block:

| | Processor time of the first taker | Blocks in which the bystander got no fill |
|---|---|---|
| Without the meter | 86 ms | 0 |
| With it | 2 ms | 54, or 2.7 s |

So the meter turns one late block into seconds in which stops and closing orders are cancelled unfilled, and one trader can fill every book. It failed
`BulkCancel.TakesEffectAtOnceAndReportsEachOrderOnceWithinTheBudget`. It also makes the priority of cancelled orders part of the state, which snapshots omit. It was not kept.

A book that merges one sorted queue per account would drop an account's orders as a whole. That replaces the matching structure and adds a logarithmic step to every order, and was not built.

More designs were weighed for version 4, by reasoning. None was built.

| Design | Why not |
|---|---|
| A meter whose takers wait and retry, as while a mark lags | A move of the marks must then wait too, or deleverage instead of using the book. A trader could choose when that happens |
| Suspend a market while it has many cancelled orders, by their count | An ordinary mass disconnect would suspend every market, although takers skip almost none of its orders |
| Detach the orders in the cancel-all itself | It moves the stall to 40 actions of one block |
| Own queues only for large accounts | 40,000 accounts with 100 orders each cause the longer stall |
| Keep the best 1,024 orders of each side in today's book, and deeper ones in one sorted queue per account | It bounds the skips of large lists and leaves orders near the top as fast, so it is the one to try. Alone it does not end the stall, as follows |

A cancel-all also visits each of its account's markets. So 4 million orders in as many positions cost 4 million steps with any book, unless the release of margin is deferred too.

The scan that detaches all cancelled orders now looks each one up in a set of the cancelled lists, and not in its account. In `measure_cancelled_prefix`, on a loaded machine,
a taker behind 4 million orders of 40,000 accounts takes 224 to 262 ms instead of 445. With 40 accounts it takes about 130 ms either way.

Each order is skipped once, and beyond an account's first 16 needs 1 USD of collateral.
`BulkCancel.KnownIssueK20TakerSkipsAnyNumberOfCancelledOrders` is expected to fail.

On [huge pages](../decisions/huge-pages.md) those two take 156 and 87 ms, against 194 and 148 beside them. Listing the cancelled orders in the first pass, and prefetching their neighbors in the second, was slower:
195 and 159 ms. Two passes over 256 MB cannot take less than about 50 ms, so no scan ends the stall.

Deferring whole cancel-alls past a budget would bound it, but would leave those makers' orders open to takers for up to 0.8 s. One late block is the smaller harm.

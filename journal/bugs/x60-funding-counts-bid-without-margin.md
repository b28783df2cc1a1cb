# X60: funding counted a bid whose owner had margin only between blocks

**Found by** the author of [the design](../decisions/time-weighted-funding.md), by reasoning. An independent tester (a model) confirmed it on the exchange library, not on a devnet.

**How it showed.** An account with 2,100 USD bid for 10,000 USD at 10% above the mark. In each block it first placed an order in another market, which reserved the margin that a fill needs, and cancelled it last. None of 37 takers, each on a copy of the state, could fill the bid. The hour's rate was 1.24%, where 0.00125% was expected. Transfers of isolated margin had the same effect on a closing bid.

**Cause.** An order had to rest through the whole block, but its owner's margin was checked only at the block's end.

**Fix.** The engine records an account's free margin before each of its actions and each visit of a taker to its orders. The premium uses the lowest value of the block. An account that set a leverage or transferred isolated margin does not count in that block, since the cross figure does not show an isolated position's margin.

| Other option | Why not |
|---|---|
| Skip every account that acted in the block | It skips most makers |
| Record only while some order is priced through its mark | With 120 markets that is presumably almost always |
| Track the margin that cancels release, without a valuation | It may be faster, but needs a hook in every path that removes an order, in the model too. Not built |

**Cost.** A cancel now values its account. `exchange_bench`'s `measure_scale/scale:1/prefetch:1`, in which half of the actions are cancels by random accounts, went from 892-1,013 to 976-1,154 ns per action, or 13% between the medians. Without prefetching it went from 1,369-1,796 to 2,058-2,175. Those were five and three alternating runs on one core, at a load average near 70 on 32 cores.

**What remains.** A reduce-only order counts up to the position at the end of the block. An owner who changes that position twice in every block pays the fees of both trades. This was reasoned, not tried.

**Tests.** `Premium.ABidThatHasMarginOnlyBetweenBlocksDoesNotCount` and `ABidThatHasIsolatedMarginOnlyBetweenBlocksDoesNotCount` fail without the fix.

## Protocol version 5

An independent tester (a model) removed the premium with 4,100 bids of 1 USD, which used up the budget of 4,096 orders in every block. Now a scan that exhausts that whole budget cancels the visited orders that added under 5 USD.
So they hide one sample, and hiding all takes 80,000 new orders a second.

| Other option | Why not |
|---|---|
| Extend the visited orders' price to the whole impact notional | Where no ask rests, a few dollars at risk would set the premium |
| Skip small orders without a budget | A million of them would slow every block |
| A larger budget | It only raises the count |

**What remains.** With an `impact_notional` above 20,480 USD, orders of 5 USD can exhaust the budget. So can the orders of four other markets, for the blocks until those are cancelled.

**Test.** `UnfillableOrder.SmallOrdersHideThePremiumOnlyOnce`. The case measures 0.1176% of the expected 0.11875%.

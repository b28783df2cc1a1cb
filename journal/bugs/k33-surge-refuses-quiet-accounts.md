# K33: a surge refuses accounts that are far below their share

**Found by** `Overload.SharesFollowCollateralAndTheDirectPathGainsNothing`, which failed on its fixed seed once batches changed size, and on none of five
other seeds. Three accounts send 45,000 orders/s into a capacity of 20,000, and 21 quiet accounts had 16 orders refused.

## Causes

A trace of each denial showed two, both in the first 200 ms of the surge.

1. **A lane blamed the accounts that it knew.** Usage in other lanes is known only from results, and the backlog delays those. So a lane with only quiet accounts
   took three quarters of *their* load for the fair total, and found each at 1.4 times its share.
2. **An account just below its share had the same claim as an idle one.** A heavy account's usage decays while it is refused. At 99% of its share it counted as fair,
   and filled the room that the bounds keep for fair accounts.

## Fix

| Tried | Result |
|---|---|
| The shares add up to at least 75% of the orders that no result has reported | Wrong. The test had 51 refusals, by the second cause. On full links every account became fair once blocks slowed, and blocks fell from 38 to 4 in 2 s |
| **That bound at 15%, and a limit that rises evenly from the excess bound at the share to the fair bound at no usage** | All 48 overload tests pass, and this one on eight seeds |

The even rise replaces the flag `is_fair`. The pace already graded accounts in that way.

**Tests:** the one above, and `CreditLedgerTest.ABacklogOfUnknownSendersMakesNoQuietAccountExceedItsShare`.

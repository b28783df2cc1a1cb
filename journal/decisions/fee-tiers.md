# Fee tiers, rebates and the venue's share

## Problem

Every account paid the same two rates, and the maker's could not be negative. All fees went to validators.

## Tiers

| Question | Options | Choice |
|---|---|---|
| Where the tiers are | One schedule of discounts for the chain: one vote, but a new proven object for clients, and no rebate in a market whose maker rate is 0 | In `MarketParameters`, which results already certify and the audit already replays. The cost is a vote for each market |
| How no trade's fees sum below zero | Cap the rebate at each fill: a maker could not predict it, and it would show the taker's tier | Validate the list. No rate rises, so the last tier has both the largest rebate and the lowest taker rate, and one comparison covers every pair |
| When a tier changes | At midnight, as on other venues: a new maker waits a day. At each fill: a fill-or-kill check would have to simulate volumes | At the next block. The sum before the block is cached at the account's first fill |
| The window | Exponential decay needs 16 bytes, but no trader can recompute it from a statement | 14 daily sums, 136 bytes for each account, in a table beside the accounts. A market without tiers never touches it |
| Which volume counts | All: a market without fees would sell tiers for nothing | Only markets with tiers, where the largest rebate is strictly below the lowest taker rate |

A liquidation's fee goes to the insurance fund and can be zero. A rebate against it would come from nowhere, and one owner could collect it by
liquidating its own account at the bankruptcy price. So that fill earns no rebate and no volume.

The treasury used to credit each side's fee by itself. `Treasury::credit` repays bad debt first, so a negative amount would have raised the bad debt. It now gets the trade's sum.

**What remains.** Accounts that trade among themselves lose on every trade. But an account just below a threshold can buy the missing volume for less than the discount on its
later honest trades. Every stepped schedule has this. Marginal rates within fixed periods would not, but they give no stable rate to quote with.

## The venue

`SetVenue` names an operator and a share. An operator's balance already has deposits, withdrawals and conservation checks, and needs no validator. Paying a trader's account instead
would publish that account's id. The share is cut from the payout after it is rounded to `fee_payout_unit`, so the public learns nothing new.

## Tests

The property test draws tiers for every market, skips days, and checks each rebate against its taker's fee. Three planted bugs of the model show that it notices a volume that never
expires, a rebate from a liquidation, and a missing hold of a transfer.

The promise test runs its gaps, pauses and settlements again with transfers in place of withdrawals and with rebates of 399 ppm against fees of 400.

## Cost

`tuvalo replay` on the outside corpus (200,020 events, no tiers) gives the same 6,191 and 7,004 fills. Instructions in `Exchange::apply` for `normal`, by callgrind, since wall times on the shared machine varied by 60%:

| Build | Instructions |
|---|---|
| Release 0.5.0 | 182.9 million |
| Before this change | 224.2 million |
| With it | 223.9 million |

The gap to release 0.5.0 is older. 41 million of the instructions are in `UsedIds::add_run`, the B-tree that ended [X55](../bugs/x55-client-order-ids-stall-a-block.md).

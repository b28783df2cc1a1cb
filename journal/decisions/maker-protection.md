# Maker protection

## Problem

In a trial as a market-making firm, ten takers 3 ms apart took all ten asks before the first fill notice came. A block is 50 ms, so no client can react inside one.

## Options

Deribit's documentation of its MMP was the prior art: limits on quantity and delta in a window that starts at the first trade, orders that opt in with a flag, and a freeze that ends by time or by a reset.

| Question | Options | Choice |
|---|---|---|
| When to stop | Cancel after the fill or the taker that passes the limit; or cut the fill to the allowance | **Cut the fill.** Otherwise one large quote overshoots by its whole size, and the limit is no bound |
| Which orders | A flag per order; post-only orders; all that are not reduce-only | **All that are not reduce-only.** They are one list per market already, so a trip is the existing bulk cancel, which takes constant time past the budget. A strategy that needs other limits gets a sub-account |
| Window | Fixed from the first fill; sliding, with every fill; sliding, with groups of fills | **Sliding, with at most 9 groups.** The first version was fixed, and [filled 18 lots in 50 ms with a limit of 10](../bugs/x67-protection-fills-twice-its-limit.md). A queue of every fill has an entry for each block of a window of up to 49 days. A group spans an eighth of the window and leaves with its last fill, so the limit is never exceeded, and a fill counts for at most 1.125 windows |
| Reset | A separate action; a timer; sending the setting again | **The setting again**, as for the dead-man switch. A timer would let quotes that were sent before the trip through |
| Limit on delta | | Not built. With one instrument per setting, the size limit bounds it |

## What else had to change

- **Fill-or-kill** simulates the fills, so it carries copies of the settings. Otherwise it would accept an order that then fills in part.
- **Funding** counts only what could fill. Without the cap, a bid of 1,000 lots above the mark with a limit of 1 lot would move the rate at no risk. A block in which the owner changes its protection does not count
  its quotes at all, or it could loosen the limit as the block's last action. `AQuoteMovesFundingOnlyAsFarAsItCanFill` checks the first.
- **State.** Settings need collateral like switches. They never expire, so the periodic trim removes those that lost their backing, with an event.

An account without protection pays one test of a flag per fill.

## Checks

The engine and the model agree on 3,000 seeds with and without the new actions. The planted bug `protection_caps_no_fill` is caught. `tests/market_maker.test.js` runs the example maker on a devnet.

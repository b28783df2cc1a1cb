# X53: the liquidation price ignored the next margin tier

**Found by** an independent tester (a model), through the gateway.

**How it showed.** A short was shown 131,642.7 and was liquidated at 131,269, before its stop.

**Cause.** The estimate extended the current tier's maintenance rate to every price.

**Fix.** Maintenance rates never fall, so the margin is the largest of the tiers' linear functions. The price is the nearest of their roots, which needs no search. It also counts funding that is due but not yet applied, and the margin that a settled position releases. It is now the first mark that liquidates; it used to be the last that did not, one tick earlier.

The gateway recomputed two other figures, and could not get them right. `availableBalance` was a lower bound while a market was stale, and a position's initial margin used a rounded leverage. The view now carries `available` and `position_initial_margin`. The SDKs, the terminal and the page compute no figure of their own. The terminal now also shows funding owed, without which its positions did not add up to its equity.

**Tests.** `exchange/views_test.cpp` checks each figure against the engine on 200 random accounts with tiers, isolated positions, open orders and funding owed: the limit itself and one unit beyond it. The liquidation price fails on the old rule. The withdrawable amount and the profit were right already.

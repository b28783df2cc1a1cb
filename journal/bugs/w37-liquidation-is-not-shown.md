# W37: the trading page said nothing of a liquidation

**Found by** an independent tester (a model). Equity fell from 9,955 to 540, and the ticket still said "Filled".

**Cause.** The record applied only fills that name an order, and a forced fill names none.

**Fix.** The forced fills of a block, market and type are one row with price, size and fee. Their notice sums the rows, and is stored until dismissed. The ticket drops the message of the order that opened the position.
If the page has to skip updates, it says that it may have missed a liquidation.

**Test.** "W37" in `tests/web/positions_and_tabs.test.js`, in Chromium.

**Cost.** None.

**A wrong guess.** The liquidated account's own deleveraging has the type `liquidation`. Only its counterparty sees `auto_deleverage`.

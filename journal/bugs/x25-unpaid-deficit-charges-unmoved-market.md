# X25: an unpaid deficit fell on a small position in an unmoved market

**Found by** an independent tester (a model), who attacked the first fixes of version 3. A short of 20 USD was deleveraged at 430 times the mark and lost 8,571 USD.

**Cause.** The moved market's hedged holders could not pay. With that position closed, no recent loss explained the deficit, so all of it was split by margin.

**Fix.** As soon as a part of a position has closed at the mark, the deficit that no recent loss explains is written off. Each remaining position then bears at most its own recent loss. The first fix only
remembered the failure until the end of the account's turn, so a position that closed in a later block could still bear it all.

**Tests.** `PriceGap.UnpaidDeficitDoesNotPassToAnUnmovedMarket` shows the fault under version 2. `UnpaidDeficitDoesNotPassToAnUnmovedMarketInALaterBlock` also failed with the first fix. The tester's script passes.

**Cost.** That rest goes to the fund or becomes bad debt.

# X25: an unpaid deficit fell on a small position in an unmoved market

**Found by** an independent tester (a model), who attacked the first fixes of version 3. A short of 20 USD was deleveraged at 430 times the mark and lost 8,571 USD.

**Cause.** The moved market's hedged holders could not pay. With that position closed, no recent loss explained the deficit, so all of it was split by margin.

**Fix.** After such a failure, each remaining position of the group bears at most its own recent loss, and the rest is written off.

**Test.** `PriceGap.UnpaidDeficitDoesNotPassToAnUnmovedMarket`, which shows the fault under version 2. The tester's script passes.

**Cost.** That rest goes to the fund or becomes bad debt. The limit lasts for the account's turn: a position that closes in a later block, when the block's steps ran out, can still bear it.

# X29: a paused position of 20 USD hid an unpaid deficit

**Found by** an independent tester (a model), who attacked the second fixes of version 3. The loser stayed at -27,571 USD with no bad debt, the winner withdrew 43,000, and a bystander paid when the market resumed.

**Cause.** The rest of [X25](x25-unpaid-deficit-charges-unmoved-market.md) was written off only once the account was flat.

**Fix.** It is written off as soon as no position with a fresh mark is left. The remaining positions' own recent loss stays with them, since a paused mark may be wrong.

**Test.** `PriceGap.UnpaidDeficitIsBadDebtDespiteAPausedPosition`, which shows the fault under version 2. The tester's script passes.

**Cost.** The account keeps any later gain of the paused position.

# X39: a bankrupt winner realized profit that nobody could pay

**Found by** an independent tester (a model). Two markets fell. A short of 20 USD was deleveraged at 504 times the mark and lost 8,040 USD. Without it, the same sum became bad debt that a winner could have paid.

**Cause.** A bankrupt pairs trader went first, and closed its winning leg at the mark against a holder that was bankrupt too. That holder's whole deficit was left on its last lots.

**Fix.** The bound of [X38](x38-stop-moves-deficit.md) protects the short. Against the bad debt, a bankrupt group with a reserve takes its turn after the others, while its losing leg can still pass their deficit on.

Of 400,000 random gaps, 158 left bad debt with the bound alone, and 16 with this order. Closing against a bankrupt holder at that holder's bankruptcy price, winning legs first, gave 36, and 12 together with the
order, so it was left out. In the cases read, a hedged holder had lost its hedge to the same liquidation and could not pay.

**Test.** `Deficit.BankruptWinnerRealizesNoUnpaidProfit` failed before the change. The tester's script passes.

**Cost.** Among bankrupt groups, the lowest E/MM is not always first.

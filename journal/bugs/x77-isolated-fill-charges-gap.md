# X77: an isolated order's fill charged a gap to the cross balance

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A bid that reserved 5,000 USD filled after a fall of 30%, and took 33,415 from the cross balance.

**Cause.** A fill moved whatever the position then lacked of its initial margin, which included its loss against the mark.

**Fix.** A fill moves exactly the initial margin of the lots that it opens, and its fee. A taker also pays its loss against the mark, which its entry check required. A resting order's position bears that loss, and the order is cancelled if that would leave less than maintenance margin. The same rule fixes [X91](x91-isolated-reversal-keeps-old-margin.md) and [X92](x92-isolated-increase-moves-no-margin.md). The first version only capped the old transfer, which fixed neither.

**Test.** The `IsolatedMargin` tests, and the check of isolation in the random scenarios, which no longer allows a maker any loss.

**Cost.** At the highest leverage, an isolated order that rests further through the mark than the difference of the two margin rates cannot fill.

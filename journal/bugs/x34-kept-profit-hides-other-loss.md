# X34: a paused market's traders paid for another market's loss

**Found by** an independent tester (a model). Profit at a wrong kept mark saved a short in another market from liquidation. At the resumption, a trader of the paused market fell from 10,000 to 4,973 USD at its entry price.

**Cause.** The corrected mark counted as a recent loss, while the true loss had become too old to bear the deficit.

**Fix.** While a kept mark is recent, older losses since entry bear a deficit before the profit that the correction took back, up to that profit. They also come before the split by margin, so the order in which
the positions close passes nothing to a third market.

The liquidation itself still waits for the resumption. A true rise followed by a wrong feed in the pause gives the chain the same inputs, and liquidating then would be [X5](x5-paused-mark-liquidates.md).

**Test.** `Containment.LossThatAKeptMarkHidFallsOnItsOwnMarket` failed before the change. The tester's script passes.

**Cost.** The other market's winners give back a part of their profit, where a timely liquidation would have closed them earlier.

**Protocol version 4.** The fix above went with the rules for splitting a deficit, and the bug returned. [Kept profit](../decisions/kept-profit.md) now prevents the loss instead of attributing it.

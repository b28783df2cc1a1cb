# X31: a kept wrong mark hides a loss

**Found by** an independent tester (a model), who attacked the second fixes of version 3. A short had 2,500 USD of equity left. The feed went wrong, the market was paused and the feed repaired, and the short withdrew 9,500.

**Cause.** The reserve of [X23](x23-pause-keeps-wrong-mark.md) holds back the profit since entry, but not the loss that the wrong mark removed. Version 2 follows the repaired feed and refuses.

**Fix.** Each market keeps the range of its marks over the last two days with a report, frozen in a pause. A paused position's reserve is at least its gain since the worst of them. A stale mark had the
same hole for shorts, so a withdrawal holds that gain back there too. Reserving up to the latest refused report was rejected: a price that arrived in the pause would set a withdrawal limit, and a feed
that stayed wrong would protect nobody.

A loss that the kept mark shows still counts toward the liquidation of other positions, as it did before the pause. Without reading a paused feed, the chain cannot tell a wrong fall from a true one, and
after a true one the paused position must be no shield.

**Tests.** `Containment.KeptWrongMarkHidesNoLoss` and `StaleWrongMarkHidesNoLoss` failed before the change. `PauseReservesNoGainFromBeforeThePreviousDay` shows the limit. The tester's script passes.

**Cost.** In a pause, true gains of up to two days are held back too. 32 bytes per market.

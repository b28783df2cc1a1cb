# X76: a pause kept a gain from before the position existed

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A report dipped and returned. A trader then opened a hedge, one leg was paused, and the other closed at its first adverse tick.

**Cause.** Kept profit counted the gain since any recent jump, whenever the position had opened.

**Fix.** A market keeps its last 16 jumps and their count, and a position the count when it last grew. Only later jumps count.

Capping the gain at the profit since entry needs no state, but misses a wrong jump that hides a loss (`Deficit.KeptMarkThatHidesALossBacksNoOtherLoss`). That case and this bug differ only in the order of the trade and the jump.

**Test.** `Pause.KeepsNoGainFromBeforeThePosition`. The `SpentProfit` tests had used this bug as their set-up. They now earn the same profit and withdraw it, and expect the same values.

**Cost.** A snapshot grows by 4 bytes per position. A position that grows after a wrong jump, or a jump before the upgrade, is covered only down to the entry price.

# X42: a stop spent profit that a bankrupt account could not pay

**Found by** an independent tester (a model). Three accounts held 32,353 USD of 30,000, and bad debt stopped all withdrawals.

**Cause.** A close that loses less than its maintenance margin ignores reserves. A hedged winner's equity just covered its reserve, so its hedge's market kept matching, and its stop closed there at a loss.

**Fix.** The hedge's market waits as soon as the reserve exceeds equity less maintenance margin. The stop then fires after the deleveraging. Ending the exemption would have cancelled the stop instead.

**Test.** `Deficit.StopOfAHedgeSpendsNoReserve` failed before the change. The tester's script passes.

**Cost.** A few more markets refuse takers in the block of a bankruptcy.

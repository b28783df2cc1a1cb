# X113: a wrong, stale mark sets funding if the hour ends before the pause

**Status.** Open.

**Found by** an independent tester (a model), on a devnet at protocol version 5.

**How it shows.** The oracle wrongly reports ten times the price, and its feeders stop. The hour ends, and the market is then paused. At the resumption a short of 100,000 USD owes about 350 USD for 10 s of the wrong mark.

**Cause.** `settle_interval()` adds the hour's rate, at the stale mark, to `due_funding`. A pause drops only the premium of the unfinished hour (X94), and the first fresh mark charges what is due.

**Test.** `Pause.KnownIssueX113WrongMarkSetsFundingIfTheHourEndsBeforeThePause`.

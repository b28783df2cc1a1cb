# W35: a double click on the trading page cancelled a second order (open, not reproduced)

**Found by** running the pages' tests on starved cores, with random pauses of each process. The test of a double click on *Cancel* failed once, and passed in 46 repetitions.

**Cause.** Unknown. A guess is that a notice moved the table between the two clicks, so that the second one hit another row.

**Test.** That test asserts the right behavior and almost always passes, so none is expected to fail.

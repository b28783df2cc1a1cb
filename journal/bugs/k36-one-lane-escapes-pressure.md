# K36: one lane escaped the pressure on full links, and slowed every block

**Found by** the window's author as a [lower pass rate](../decisions/one-window.md#result), and traced by an independent tester (a model).

**How it showed.** At twice the links' capacity, 25 to 37 blocks came in 2 s where 38 are required, while six lanes of seven had empty links.

**Cause.** Acknowledgements come in bunches. Each bunch made the seventh lane timely for one tick, which gave it a new open window and a proven rate of twice its link's. It admitted its whole load behind a queue of
100 to 400 ms. Blocks waited for its witnesses, so the other lanes drained, which left it their relays. A lane that had left the pressure also got a whole new tolerance before it returned.

**Fix.** A lane stays late until its wait has halved. A lane that is late within 1.3 s of reaching its limit comes under pressure at once.

| Change | The two slowest link tests on seeds 11 to 14 |
|---|---|
| None | 4 of 8 pass |
| An overdraft ends once the queue is empty, and the fixed bounds return | 5 of 8 |
| Both rules above, and a drain while no block comes | 8 of 8 |

Of the 13 hardest tests, 49 of 52 runs then passed on those seeds, and 51 of 52 on seeds 15 to 18. The limiters had passed 51 on seeds 11 to 14. No failure is a slow recovery. In one, the greatest finality delay after the load
was 104 ms, for 100. In three runs of `StallingHostsAndRequotesAreAbsorbed`, clients left the direct path. The two that were traced had no pressure at any time, so that cause lies outside the window, and is not known.
Sealing small batches at once while the network is busy passed 7 of 8 seeds of that test, against 6 of 8, which shows nothing. It was not kept.

**Test.** `OverloadOf.TwiceTheCapacityKeepsTheRateAndTheCancelsAndEndsWithTheLoad/network`, with `--gtest_shuffle --gtest_random_seed=11`, which `sim/CMakeLists.txt` now runs.

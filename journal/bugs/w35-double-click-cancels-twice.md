# W35: a double click on the trading page cancelled a second order

**Found by** running the pages' tests on starved cores, with random pauses of each process. The test of a double click on *Cancel* failed once, and passed in 46 repetitions.

**Cause.** Never reproduced by chance. Rows were held under the pointer, but a notice can move the whole table, and a test that moves it between two clicks does cancel a second order.

**Fix.** That of [W39](w39-two-taps-cancel-two-orders.md).

**Test.** "W35" in `tests/web/positions_and_tabs.test.js`, in Chromium.

**Cost.** None.

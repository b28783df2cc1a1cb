# T13: tests failed if a full hour passed during them

**Found by** reading the tests for dependence on the time of day. No CI run had shown it.

**Cause.** Funding settles at each full hour of real time, and the interest term makes the rate positive on a devnet. A test that holds a position then
sees another equity, and an extra statement entry. With a binary whose funding interval was 2 s, `ccxt` and `sdk-trading` failed, of the nine tests that
finished. Shifting the clock so that one full hour fell inside each of five tests had found nothing, because each is exposed for a few seconds only.

| Option | Verdict |
|---|---|
| Let each assertion allow for funding | Looser, and the next test forgets it |
| Turn funding off in the tests' markets | Changes the workload, and leaves the boundaries of days and of hourly candles |
| Shift the clock of every process | Needs a preloaded library in Chromium, Node and the sanitizer builds |
| Start no test in the three minutes before a full hour | Chosen. It delays a run of the suite by at most three minutes |

**Fix.** `scripts/avoid-full-hour` runs before every `system.*` and `node.*` test. No assertion changed. A test that takes over three minutes can still cross the hour.

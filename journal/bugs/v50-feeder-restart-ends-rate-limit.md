# V50: each start of the feeder sent a request into a ban

**Found by** the feeder's author, and confirmed by an independent tester (a model), with a mock.

**How it showed.** A source replied 418 with `Retry-After: 600`. Four starts in 6 s sent four requests. Binance lengthens the ban of an address that goes on, and
an operator who sees the alert is likely to restart the feeder or to run `--once`.

**Cause.** The delay was kept only in memory.

**Fix.** The end of each delay is stored in `STATE_FILE.sources`, under a hash of the source's URL and headers. So a new API key ends the delay of a 403.

**Test.** "V49, V50" of `tests/oracle_feeder.test.js` counts three requests without the fix, and one with it.

# W8: a paused upstream showed as a halt

**Found by** an independent tester (a model). The explorer said "Chain halted" for 2 to 5 s.

**Cause.** The follower waited out its 3 s timeout, and then asked the same node for witnesses.

**Fix.** While it is level and has several upstreams, it waits a sixth of that, and skips the failed node for witnesses. If
every upstream fails, it uses the full timeout for 10 s.

**Tests and runs.** `RepairTest.PausedUpstreamCostsOneShortTimeout`. It fails with the fix taken out. In one run in Chromium,
each validator was paused for 4 s: the explorer was not "Live" in 80 of 160 samples on release 0.4.0, and in none with the fix.
`tests/web/paused_upstream.test.js` shows it in Chromium with a timeout of 60 s, so that it does not depend on the machine's
speed. It fails on release 0.4.0.

**Cost.** A reply that takes over 500 ms counts as an upstream error.

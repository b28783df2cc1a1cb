# W10: an observer restarted in a halt said "Catching up"

**Found by** an independent tester (a model). It did so until a validator returned.

**Cause.** Only a successful request could end that state.

**Fix.** Once every upstream has failed and none is known to be ahead, it says `stalled`.

**Tests and runs.** `RepairTest.RestartWithNoUpstreamIsNotCatchingUp`. It fails with the fix taken out.
"W10" in `tests/web/explorer.test.js` shows it in Chromium, and fails on release 0.4.0.

**Cost.** None.

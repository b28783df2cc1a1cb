# D23: restoring a lost gap stopped while a member was down

**Found by** an independent tester (a model). It came from the fixes of D2 and K22. After 512 heights the restore ended, and
every validator answered 503.

**Cause.** A lost gap was identified by its last height, so filling its top made the rest wait for every member again. The
restore waited for that too.

**Fix.** Any part of a lost gap stays lost. `bootstrap_url` is also asked once the backfill has been idle for 2 s.

**Tests and runs.** `HistoryTest.RestOfAPartlyFilledLostGapStaysLost`. It fails with the fix taken out. The tester's script
passes.

**Cost.** None.

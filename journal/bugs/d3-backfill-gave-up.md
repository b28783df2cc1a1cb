# D3: the backfill gave up while the only holder was down

**Found by** an independent tester (a model). Health was 200, which invites the next disk replacement.

**Cause.** `peers_without_range_` was never cleared, so a denial of one gap counted for every later one. Reading the code
showed a second mistake: a denial of a gap's last height gave up the whole gap, so one lost height cost a new disk everything
below it.

**Fix.** Denials are cleared with each range. A denial names the highest lower height that its sender holds, in a field that
release 0.4.0 ignores, and the backfill continues there.

**Tests and runs.** `HistoryTest.DenialOfOneGapDoesNotCountForAnother` and `BackfillContinuesBelowALostHeight`. Each fails
with its fix taken out. The tester's script passes.

**Cost.** No hash links across a lost height, so the height below it is accepted on its epoch's signatures, as an observer
accepts it. That needs every member to deny the height above.

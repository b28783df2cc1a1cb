# K22: a lost gap kept a restarted validator unhealthy

**Found by** a reading of the documents and the code (a model). A tester showed it with one member down.

**Cause.** Only memory held that every member had denied the gap.

**Fix.** The file `lost-history` keeps that. `missing_history_blocks` and `tuvalo status` go on reporting the gap, and
`docs/recovery.md` says how to fill it.

**Tests and runs.** `HistoryTest.LostGapStaysLostAcrossARestartWhileAMemberIsDown`. It fails with the fix taken out. The
tester's script passes.

**Cost.** On an empty disk the validator still waits for every member.

## History below a lost gap

The first fix also copied the heights below a lost gap, and trusted the highest by its epoch's signatures. A departed set could so invent that history.
No hash can replace them: `previous_root` and every path in the accumulator need roots from inside the gap.

That height is now trusted as a snapshot is, when more than a third of the *current* stake sends the same root. One of those validators is honest, and has
executed the height or checked it in the same way. Former keys count for nothing. Accepting a lone holder's copy when all others deny was rejected, because that is
exactly the forger's position.

`HistoryTest.FormerKeysCannotForgeHistoryBelowALostHeight` shows it. The cost: heights below a lost gap that a third of stake or less holds count as lost too, and stay only on their holders.

# A19: after a backfill, an observer showed a paused market as trading

**Found by** an independent tester (a model).

**How it showed.** A market was paused before an observer's checkpoint, and another after it. If anyone read `/v1/explorer/markets` during the backfill, the first stayed `trading` until a restart.

**Cause.** The explorer's tracker reads only the results above the last one that it applied, and a backfill adds lower ones. Its scan for prices had the same assumption.

**Fix.** The tracker starts again when the archive's first height changes. Before the backfill ends, the answer was wrong too, because the genesis's state stood in for one that the observer could not know.
A market whose state has not changed since the checkpoint now has the state `unknown`. The tester's case passes.

**Test.** `PrunedChainTest.TheExplorerListsMarketStatesFromBeforeTheCheckpointOnceTheyAreBackfilled`.

**Cost.** An observer with `start_height` never backfills, so it lists such markets as `unknown` for good.

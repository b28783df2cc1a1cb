# B36: a bridge never restarted on a node that prunes logs

**Found by** an independent tester (a model). The bridges worked until a restart, and then failed on the deployment's block.

**Cause.** Each start read all logs from `first_block`.

**Fix.** The effect of final logs is stored in the file `history`, which `contract propose-*` and `submit` read too. A bridge without the file still needs the logs once, or a copy of another bridge's file.

**Tests.** `ContractReaderTest.AStoredHistoryNeedsNoPrunedLog`; `bridge_provider.test.js`, "restart on a node that has pruned the first logs".

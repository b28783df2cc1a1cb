# B20: a log of an orphaned block credited the wrong account

**Found by** an independent tester (a model). One backend of a provider stayed on an orphaned block and served its deposit, whose id and amount equalled the real one's. The wrong trader got 100 USD, with no alarm.

**Cause.** Logs were selected by block number, and the counters of both forks were equal.

**Fix.** `evm::ChainView` returns a log only if parent hashes tie its block to the view. See [the decision](../decisions/bridge-trusts-no-single-reply.md).

**Cost.** Up to 64 requests for headers per page of old logs, in the first scan only.

**Tests.** `ContractReaderTest.ALogOfAnOrphanedBlockIsNeverUsedAtAnyDepth`; `bridge_provider.test.js`, "credit no deposit of an orphaned block".

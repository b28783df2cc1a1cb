# B24: a bridge replaced its operator's pending lock

**Found by** an independent tester (a model). `contract submit` sent a lock with the bridge's EVM key, and the bridge outbid it with a checkpoint.

**Cause.** The bridge takes any unknown pending transaction of its key for an earlier process's.

**Fix.** A lock offers a maximum fee above every ordinary transaction's, so the pool's own rule protects it, on any host. `submit` also replaces what the bridge has pending, and takes the next nonce if a hold takes its own. A file lock between the two processes was rejected: it fails with a copy of the key.

**Tests.** `TransactionFees.AnUrgentTransactionReplacesEveryOrdinaryOneAndNoneReplacesIt`; `bridge_provider.test.js`, "do not replace an operator's lock".

# B25: an outage of the EVM chain used up the dispute period

**Found by** an independent tester (a model). The chain stopped after a forged checkpoint. In the first block afterwards the payment outbid the locks.

**Cause.** The contract counted only time.

**Fix.** A dispute period and a hold also last `disputeBlocks`. No process can fix the deployed contract, since no block exists in which it could act, and the thief can outbid any fee. So a chain with the contract of release 0.6.0 [moves its funds](../decisions/bridge-migration.md).

**Cost.** The block number shares the time's storage slot. A checkpoint still takes 262,000 gas, and a withdrawal 90,000.

**Tests.** `bridge_contract.test.js`, "an outage of the EVM chain uses up neither a dispute period nor a hold"; `bridge_migration.test.js`.

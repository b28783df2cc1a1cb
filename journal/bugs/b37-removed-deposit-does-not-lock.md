# B37: a removed final deposit did not lock at once

**Found by** an independent tester (a model). A final block with a credited deposit was reverted, and no other deposit took its id. The bridges waited for a quarter of the dispute period.

**Cause.** The rescan dropped the old deposits, so only a deficit remained.

**Fix.** The reader keeps the final deposits that a reorganization removed, until a recovery. One that the chain has credited is a contradiction.

**Tests.** `ContractReaderTest.AReorganizationOfFinalBlocksNamesTheRemovedDeposits`; `WatcherTest.ARemovedFinalDepositLocksAtOnceIfItIsCredited`.

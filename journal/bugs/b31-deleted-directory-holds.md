# B31: a bridge whose directory was deleted held without end

**Found by** an independent tester (a model). The data directory was deleted under a running bridge, and no withdrawal was paid again.

**Cause.** `WithdrawalLog::append` failed until a restart, so the bridge could confirm no later checkpoint.

**Fix.** The log locks the directory again and writes its file from memory. The membership file is written again too.

**Tests.** `WatcherTest.ADataDirectoryThatIsDeletedIsWrittenAgain`; `bridge_random.test.js`.

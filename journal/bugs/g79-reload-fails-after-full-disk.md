# G79: a reload failed after a full disk

**Found by** an independent tester (a model). Its error advised moving the intact journal away.

**Cause.** After a failed write the archive's database was leaked, because RocksDB asserts when it closes a failed log. The leaked one kept its lock.

**Fix.** A hosted account's database has no log, so it is closed, without a flush. Releasing only the lock would be unsafe: the leaked database can resume its writes once there is space.
The advice to restore a journal now excepts a full or unreadable disk.

**Test.** `DatabaseTest.ASmallDatabaseOpensAgainAfterAFailedWrite`.

**Cost.** None.

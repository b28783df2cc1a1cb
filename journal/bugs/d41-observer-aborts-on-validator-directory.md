# D41: an observer aborted on a validator's data directory

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**Cause.** Its probe of stored files read account updates, for which it has no key.

**Fix.** It refuses a result store that holds updates, and names the directory.

**Test.** `ObserverDirectoryTest.AValidatorsDirectoryIsRefused`.

# B42: a bridge whose validator was down denied a paid withdrawal

**Found by** an independent tester (a model). It answered 404, "not published yet", after another bridge had paid it.

**Cause.** It answered from the validator's last state, however old.

**Fix.** It answers 503 for an unknown withdrawal while its validator is not live or the contract has a longer checkpoint, and in the second case also instead of `waiting_for_checkpoint`.

**Tests.** `WatcherTest.OnlyAProcessThatIsNotBehindSaysThatAWithdrawalIsNotPublished`.

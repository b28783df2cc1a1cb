# B41: three limits of the lock (open)

**Found by** an independent tester (a model). It listed them from the journal: a surplus hides an equal false deposit, a false alarm's lock signature never expires, and a third of a departed set can keep a lock.

**Cause.** False deposits are found by a sum. A lock statement has no time. Only the governing set can recover.

**Why they are open.** The first needs the chain's sum of credits by range of ids, and a devnet credits outside the contract on purpose. The second needs a time on which the signers agree, and two forms of the statement while contracts of release 0.6.0 exist. For the third, any rule that lets a later set end a lock also lets a thief's forged set do so.

**Tests.** These are expected to fail: `DeficitTrackerTest.KnownIssueB41ASurplusHidesAFalseDeposit`; `bridge_contract.test.js`, "a lock signature expires" and "a departed set cannot keep a lock".

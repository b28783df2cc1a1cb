# B22: a head 35 s old disabled the guard against false deposits

**Found by** an independent tester (a model). A deficit of 490,000 USD caused no lock, hold or problem.

**Cause.** A deficit counted only with a head younger than 30 s, while the problem `evm_head` began at a quarter of the dispute period.

**Fix.** One function decides whether the head is current. `DeficitTracker` compares the contract with what the chain had credited by the head's time, so a deficit is proven at any lag, and then holds within 5 s. An unproven one holds if the head is not current.

**Tests.** `DeficitTrackerTest.AFalseCreditIsProvenOnceTheHeadIsNewer`; `PolicyTest.OnlyAProvenDeficitLocksAndOneThatAnOldHeadHidesHolds`.

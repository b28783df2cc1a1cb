# B29: an EVM node that lagged by 12 s locked the contract

**Found by** an independent tester (a model). With finality after 4 s and steady deposits, one bridge saw a deficit for a quarter of the dispute period.

**Cause.** It compared the chain's present credits with the contract's past balance, and took any head younger than 30 s as current.

**Fix.** `DeficitTracker` counts as evidence only what the chain had credited by the head's time.

**Tests.** `DeficitTrackerTest.NoLagOfTheEvmNodeProvesADeficit`.

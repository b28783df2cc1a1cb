# W11: the explorer showed a small validator as dead, and no jailed one

**Found by** an independent tester (a model). At 1280 px the names were also cut off.

**Cause.** Health meant a proposal among 240 blocks, the rows were the current set's, and the name column gave way to the others.

**Fix.** A validator with fewer than two turns shows the state that it reports. The observer reads the jailed ones from an upstream's `/v1/staking`. Names wrap.
Deriving that list from certified results would need a new index of the whole history, so it is one validator's word, and an observer that follows only observers lacks it.

**Tests.** "W11", and the last assertion of "W9", in `tests/web/explorer.test.js`, in Chromium. Both tests fail on release 0.4.0, the second before it reaches that assertion.

**Cost.** One more upstream request a second at most, while a page is open.

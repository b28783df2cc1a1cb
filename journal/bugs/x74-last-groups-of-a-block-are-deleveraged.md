# X74: the last groups of a block's budget were deleveraged while bids rested

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** Of 40 equal longs, 34 kept 8,284 USD and 6 kept about 1, although enough bids rested.

**Cause.** A turn gave the book half of the steps that the block had left, and deleveraged with the other half. That share fell with each turn.

**Fix.** The allowance no longer depends on what is left. A turn that cannot have it leaves no budget for deleveraging, and waits for the next block. See [the design](../decisions/forced-closes.md).

**Test.** `ForcedClose.EqualGroupsGetEqualTreatment`. The case has no deleveraging.

**Cost.** A cascade against small orders takes more blocks, because those orders now fill.

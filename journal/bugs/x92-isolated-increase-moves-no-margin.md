# X92: a larger isolated position used up its spare margin

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A long with 2,000 USD of added margin doubled, got no more margin, and was liquidated at 820.5 instead of 717.9.

**Cause.** A fill moved only what the position lacked of its initial margin.

**Fix.** It moves the margin of the added lots. See [X77](x77-isolated-fill-charges-gap.md).

**Test.** `IsolatedMargin.AddedLotsLeaveTheSpareMargin`.

**Cost.** Unrealized profit of an isolated position no longer pays for added lots. The entry check never counted it.

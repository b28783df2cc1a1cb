# X46: a replaced settlement's price stayed reserved

**Found by** an independent tester (a model). A settlement at the mark replaced one with a mistyped price, and a well-funded short could neither withdraw nor trade until the market settled.

**Cause.** A regression of X43's fix: only a settlement's execution or a relisting cleared the announced price.

**Fix.** A replacement schedules a change that repeats the market's state, which replaces the price. A delisting takes its price from the settlement that waits when it applies.

**Test.** `Paused/SettlementReserve.FollowsTheNewestSettlement`, seen to fail without the fix. The tester's script passes.

**Cost.** None. The market stays delisted.

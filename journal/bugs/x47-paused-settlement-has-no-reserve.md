# X47: a settlement that passed during a pause reserved nothing

**Found by** an independent tester (a model). A short that owed 8,000 USD withdrew 5,500 of 10,000, and the fund paid 3,500.

**Cause.** Only the delisting carried the price, and a delisting waits for the end of a pause.

**Fix.** The next block repeats the state `paused` with the price. A vote for any state but `settled` is refused if it names a price.

**Test.** `Paused/SettlementReserve.FollowsTheNewestSettlement`, seen to fail without the fix. The tester's script passes.

**Cost.** In version 3, a public result can repeat a market's state.

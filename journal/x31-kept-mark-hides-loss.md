# X31: a kept wrong mark hides a loss (open)

**Found by** an independent tester (a model), who attacked the second fixes of version 3. A short had 2,500 USD of equity left. The feed went wrong, the market was paused and the feed repaired, and the short withdrew 9,500.

**Cause.** The reserve of [X23](x23-pause-keeps-wrong-mark.md) holds back the profit since entry, but not the loss that the wrong mark removed. Version 2 follows the repaired feed and refuses.

**Fix.** None was tried, for lack of time. Reserving up to the latest refused report would do it, and needs that price in the state. The fix of X5 stays: this withdrawal is limited to the account's cash and was possible before the pause too, while a wrong price in a pause had no limit.

**Test.** `VenueTest.KnownIssueX31KeptWrongMarkHidesALoss` is expected to fail.

**Cost.** Resume or settle a market soon after its feed is repaired.

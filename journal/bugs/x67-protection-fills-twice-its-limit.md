# X67: maker protection filled nearly twice its limit

**Found by** an independent tester (a model), from a limit that the author had noted.

**How it showed.** With a limit of 10 lots in 1,000 ms, takers bought 1 lot, then 8 after 950 ms, and 10 in the next block: 18 lots in 50 ms. The first small fill lets a taker choose the boundary.

**Cause.** A window started at a fill and then ended as a whole, which cleared the count.

**Fix.** The window slides. A setting stores at most 9 groups of fills, and a group leaves the window with its last fill ([options](../decisions/maker-protection.md)).
The cost is that a fill can count for up to an eighth of a window too long. Accounts without protection pay nothing.

**Tests.** `MakerProtectionTest.TheLimitHoldsInAWindowThatStartsAtAnyTime` and `SteadyFillsTripItOnlyNearTheLimit`.

# S2: a revoked key stayed logged in

**Found by** an independent tester (a model), who logged a key in on 120 connections while it was being revoked.

**Cause.** A login is checked against the execution thread's state. With speculation, the revoking block's result can reach the ingress before that state has the block.
The ingress ended the key's logins, and then accepted one that the older state had approved. A shortened key kept its old expiry in the same way.

**Fix.** The answer names the height of its state. The ingress remembers which accounts revoked or shortened a key in the last 40 blocks, and asks again if the answer is older
than that. Asking again whenever the state is behind was rejected by argument: under load it nearly always is.

The same mistake was in four other places:

- The revoking block's own update was pushed before the logins ended.
- A drop statement was signed for accounts that were logged out while it was being read.
- An account read could come from a block whose result had not reached the ingress yet. It is now read again.
- A validator with no state called every trade key unauthorized. It now says `catching_up`.

**Tests.** `RevocationTest.ALoginThatWasCheckedBeforeTheRevocationIsRefused`, `TheKeyDoesNotGetTheUpdateOfTheRevokingBlock` and
`RecentRevocations.SkippedAndForgottenBlocksCountAsRevocations`. The last three places have no test of their own. The tester's script passed 350 rounds.

**Cost.** A key does not learn the outcomes of its own orders in the block that revokes it. The account key or the statement has them.

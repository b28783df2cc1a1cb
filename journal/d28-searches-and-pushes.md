# D28: one account's searches and pushes counted against no share

**Found by** a model that listed the pools that a client can fill, from a tester's lead. It was not shown on real processes.

**Cause.** The ingress shares out waiting reads, but the ledger ran their searches in one queue. One account's old drop requests, of up to 512 store reads each, made everyone's reads wait and
expire. Separately, an account's update is written to each of its connections, and one key could subscribe on all 61,440.

**Fix.** Accounts take turns in the ledger's queue, and an account's first read is always taken. A read that needs no search does not queue. One key may subscribe to an account on 256
connections. That limit is per key, so that a trade-only key cannot lock out the key that revokes it.

**Tests.** Each fills a pool from one client, and then serves another.

| Pool | Test |
|---|---|
| Unfinished handshakes | `NetworkTest.SilentSocketsGiveWayAtTheConnectionLimit` |
| Connections | `Sessions.AFullConnectionPoolStillServesFundedTraders` |
| Logins | `Sessions.AFullLoginPoolStillServesFundedTraders` |
| Checks of trade-only keys | `Sessions.WaitingLoginChecksOfOneClientLeaveRoomForOthers` |
| Waiting reads and drop requests | `Sessions.WaitingReadsOfOneClientLeaveRoomForOthers` |
| Their searches in the ledger | `LedgerTest.FloodOfOneAccountsReadsDoesNotDelayAnother` |
| Pushes | `Sessions.OneKeyCannotMultiplyThePushesOfItsAccount` |
| Reply buffers | `Sessions.UnreadRepliesStayNearTheirLimit` |
| HTTP connections and replies | `HttpTest.IdleConnectionsAndUnfinishedRequestsLockNobodyOut`, `HttpTest.ResetsUnreadResponseAtTheByteLimit` |

**Cost.** A map lookup per search. A key's 257th subscription at one validator is refused. Many funded accounts, or many keys, still get a share each.

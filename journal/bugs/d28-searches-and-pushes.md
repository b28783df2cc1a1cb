# D28: one account's searches and pushes counted against no share

**Found by** a model that listed the pools that a client can fill, from a tester's lead. It was not shown on real processes.

**Cause.** The ingress shares out waiting reads, but the ledger ran their searches in one queue. One account's old drop requests, of up to 512 store reads each, made everyone's reads wait and
expire. Separately, an account's update is written to each of its connections, and one key could subscribe on all 61,440.

**Fix.** Accounts take turns in the ledger's queue, and an account's first read is always taken. A read that needs no search does not queue. One key may subscribe to an account on 256
connections. That limit is per key, so that a trade-only key cannot lock out the key that revokes it.

**Tests.** In each, one client fills a pool, and a funded trader then logs in, trades and reads. Quoted names are in `tests/full_pools.test.js`, which runs a chain of one real validator, so the trader cannot avoid it.

| Pool | Test |
|---|---|
| Unfinished handshakes (S1) | "unfinished handshakes" |
| Connections (S1) | `Sessions.AFullConnectionPoolStillServesFundedTraders` |
| Logins (S1) | `Sessions.AFullLoginPoolStillServesFundedTraders` |
| Checks of trade-only keys | `Sessions.WaitingLoginChecksOfOneClientLeaveRoomForOthers` |
| Waiting reads and drop requests (S6) | `Sessions.WaitingReadsOfOneClientLeaveRoomForOthers` |
| Their searches in the ledger | "searches for old updates" keeps 400 requests open. `LedgerTest.FloodOfOneAccountsReadsDoesNotDelayAnother` queues 30,000, and bounds the delay |
| Pushes | `Sessions.OneKeyCannotMultiplyThePushesOfItsAccount` |
| Reply buffers (O4) | `Sessions.UnreadRepliesStayNearTheirLimit` |
| HTTP connections | "connections of the public HTTP listener" |
| HTTP replies | "unread HTTP replies" |
| The operator port's connections and bodies (S5) | "connections and bodies of the operator listener" |
| Slots of unfunded accounts (K30) | "slots of unfunded accounts", whose trader registers after they are full |
| Their shared allowance (K30) | `Sessions.AnExhaustedSharedAllowanceStillServesFundedTraders` |

**Cost.** A map lookup per search. A key's 257th subscription at one validator is refused. Many funded accounts, or many keys, still get a share each.

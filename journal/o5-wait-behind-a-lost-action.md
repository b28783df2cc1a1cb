# O5: an action behind a lost one is late, and can expire while it waits

**Found by** an independent tester (a model), with overlapping partitions, kills and pauses. Of 16,252 pre-confirmed actions, 466 got their outcome 5 to 36 blocks after
their promised block, and 190 of those were refused as `expired`.

**Cause.** The [fix of K1](k1-stream-wait.md), in protocol version 3. The chain cannot tell a lost action from one that a slow leader has promised, so the next one waits until its expiry height.
In the record, most had a predecessor that was lost in a failover, and 56 only one that was refused. 185 of the 190 expired in one block. One action in seven of that load has an expiry of 40 blocks,
which its successors inherit.

**Open.** No fix was built. These were weighed:

| Option | Objection |
|---|---|
| Undo K1's fix | A kept promise ends in a drop again. That was far rarer: 3 of 5,000 simulator seeds |
| Check the expiry time on arrival only | A stale order would trade after a halt |
| End the wait shortly before the expiry time | No block comes between the start of a halt and the expiry |
| Wait three blocks, and let a leader promise only if no successor can be in a block four before its own | The most promising. The leader needs the stream positions of proposed blocks before they execute, or it stops promising whenever execution lags |

**Test.** `StreamsTest.KnownIssueO5AnActionBehindALostOneWaitsPastItsExpiryTime`.

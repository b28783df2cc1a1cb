# O5: an action behind a lost one was late, and could expire while it waited

**Found by** an independent tester (a model), with overlapping partitions, kills and pauses. Of 16,252 pre-confirmed actions, 466 got their outcome 5 to 36 blocks after
their promised block, and 190 of those were refused as `expired`.

**Cause.** The [first fix of K1](k1-stream-wait.md). The chain cannot tell a lost action from one that a slow leader has promised, so the next one waited until its expiry height.
In the record, most had a predecessor that was lost in a failover, and 56 only one that was refused.

**Fix.** That rule is undone: an action waits three blocks in every version. The leader now avoids the promises that this wait could break, as [K1's file](k1-stream-wait.md) describes.
No release had the longer wait. These were weighed too:

| Option | Objection |
|---|---|
| Check the expiry time on arrival only | A stale order would trade after a halt |
| End the wait shortly before the expiry time | No block comes between the start of a halt and the expiry |
| Wait until the *predecessor's* expiry | Still up to 40 blocks, against a promise of three |

**Test.** `StreamsTest.AnActionBehindALostOneExecutesBeforeItsExpiryTime`, which was expected to fail before.

**Cost.** That of K1's second fix.

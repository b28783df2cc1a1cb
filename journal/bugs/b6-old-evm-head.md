# B6: an EVM node with an old head raised a false alarm, or hid its lag

**Found by** an independent tester (a model). Bridges that restarted against a node with an old head signed a lock, which anyone can fetch and which never expires. With a stalled node they reported no problem.

**Cause.** The old head showed a pending handover to a set that the chain had since evicted. Nothing reported a head's age.

**Fix.** The timer of a handover to a past epoch runs only while the head is current. An old head is the problem `evm_head`. A consensus key outside the set disabled the timers as silently, and is now the problem `consensus_key`.

**Tests.** `PolicyTest.AnOldHeadsHandoverToAnEvictedSetRaisesNoAlarm`, `WatcherTest.AnOldHeadIsAProblem` and `WatcherTest.AKeyOutsideTheSetIsAProblem`.

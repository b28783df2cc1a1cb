# B17: bridges that restarted while their validators were down could not hold

**Found by** an independent tester (a model). It paused all validators of a devnet, restarted their bridges, submitted a forged checkpoint, and was paid after the dispute period.

**Cause.** A bridge knew the other bridges' URLs only from its validator's answers, and only in memory. Each restarted bridge signed a hold, but none had the stake for one alone, and none could ask another.
A host that reboots into a validator that cannot start is in that state. The docs named the limit without its consequence.

**Fix.** All that a hold needs from the validator is now one struct, `Membership`, which the bridge stores whenever it changes. [B18](b18-stopped-leaver-holds-forever.md) has the same cause.
A list of peers in the configuration was rejected, because every change of the set would need an edit at every firm.

**The remainder.** The timers were in memory, so bridges that restarted every 8 s, or returned in the last quarter of the dispute period, let a forged checkpoint be paid. The timers are now in the file `timers`.
A checkpoint that is a quarter of the period old by the contract's clock also holds within 5 s, unless it matches the stored withdrawals. Without that exception, each reboot of a large validator would delay all withdrawals by a dispute period.

**Tests.** `bridge_theft.test.js`, "while the validators are stopped and their bridges have restarted", `WatcherTest.ADamagedMembershipFileIsReplacedAndPeersOutlastARestart`, `UnknownCheckpointTest.TheTimersOutlastTheProcess`,
`PolicyTest.RestartsPostponeNoLock` and `PolicyTest.AProcessThatReturnsLateHoldsAnUnknownCheckpointWithinSeconds`.

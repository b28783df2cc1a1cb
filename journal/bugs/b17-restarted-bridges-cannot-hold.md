# B17: bridges that restarted while their validators were down could not hold

**Found by** an independent tester (a model). It paused all validators of a devnet, restarted their bridges, submitted a forged checkpoint, and was paid after the dispute period.

**Cause.** A bridge knew the other bridges' URLs only from its validator's answers, and only in memory. Each restarted bridge signed a hold, but none had the stake for one alone, and none could ask another.
A host that reboots into a validator that cannot start is in that state. The docs named the limit without its consequence.

**Fix.** All that a hold needs from the validator is now one struct, `Membership`, which the bridge stores whenever it changes. [B18](b18-stopped-leaver-holds-forever.md) has the same cause.
A list of peers in the configuration was rejected, because every change of the set would need an edit at every firm.

**What remains.** The timer of a hold starts again at a restart. A bridge that returns in the last quarter of a dispute period is therefore too late, although it sees the checkpoint.
Holding at once in that case was rejected: some checkpoint is always that close to its payment, so each restart of a large validator would delay all withdrawals by a dispute period.

**Tests.** `bridge_theft.test.js`, "while the validators are stopped and their bridges have restarted", and `WatcherTest.ADamagedMembershipFileIsReplacedAndPeersOutlastARestart`.

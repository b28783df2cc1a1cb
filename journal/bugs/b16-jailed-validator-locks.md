# B16: a validator that was jailed while it was down raised a permanent alarm

**Found by** an independent tester (a model). It stopped one of five validators until the chain jailed it, and restarted it. Its bridge signed a lock after half of the dispute period. With 10% of the stake, that freezes all funds by default.

**Cause.** Membership came from the executed state, so that a forged epoch proof could not silence a bridge. A validator outside the set gets no more blocks, so this one stayed a member that is catching up, and lacked the handover that removed it.

**Fix.** The proof counts if the validator has not been current since an outage, or since the bridge started. An outage is no answer for a quarter of the dispute period, and at least 30 s. Trusting the proof whenever the validator has not been
current for long was rejected: a thief would only have to stall the chain and wait. Now a thief also needs an outage or a restart of the bridge, which is [B14](b14-stopped-validators-do-not-lock.md).

[Holds](../decisions/bridge-holds.md) have since replaced this rule. Such a bridge now holds the contract until its validator returns or the bridge is stopped, and never locks it.

**Tests.** `UnknownCheckpointTest.OnlyAMemberThatExecutesNewBlocksLocksAndAnyOtherHolds`.

# B18: the bridge of a validator that had left held the contract forever once that validator stopped

**Found by** an independent tester (a model). A validator with enough stake for a hold left a devnet, and was then stopped, as the staking guide allows. Its bridge held the contract after the next checkpoint.

**Cause.** "Resigned" was a property of the validator's last answer, so a second without an answer turned it into "unreachable". The bridge could then confirm no later checkpoint.
Its holds would also have blocked the activation that takes away its right to hold, so all withdrawals would have waited until someone stopped that process.

**Fix.** The resignation is part of the stored `Membership` ([B17](b17-restarted-bridges-cannot-hold.md)), with the consensus key that it applies to. A validator that has lost its disk shows itself as a member again,
so only a member that executes new blocks clears it.

**Tests.** `bridge_theft.test.js`, "a validator that has left holds nothing once it stops, even if its bridge restarts", and two of `UnknownCheckpointTest`.

# A1: a replaced process signed again once its standby had stopped

**Found by** an independent tester (a model), on a devnet.

**How it showed.** A validator's process was paused, and a standby took over. Two other validators and the standby were then killed, and the old process was resumed, as in a failback to a suspended
virtual machine. It went on voting in all 8 runs. In one it signed a statement that conflicted with the standby's, and the validator was slashed. With only one other validator down, 6 runs had no slashing.

**Cause.** Peers refused a second process only while the first was connected. The old process had not restarted, so the restart rule did not run, and it knew nothing of what the standby had signed.

**Fix.** A process id now has a nonce that is random at each start. A peer remembers the nonces of the last 16 processes that one in another location replaced, and refuses those. It lists them in its greeting, so the old
process learns of the refusal whichever end dials. It exits as before, and a restart runs the restart rule.

| Other option | Why not |
|---|---|
| Run the restart rule again after each loss of a quorum | It changes consensus in every halt. A lighter form later closed [A5](a5-two-processes-sign-in-a-split.md) |
| Accept the old process, and only tell it | It would sign before a third of stake has told it |

**Cost.** If a standby is started by mistake and one peer accepts it while its link to the old process is down, that peer refuses the old process until either restarts. Both log it.

**What remains.** Peers keep the nonces in memory. The runs above kill two of the three peers, so after the fix only 20% of stake refuses the old process there, and it goes on signing. None of 8 such runs was slashed, which
proves little. That case belongs to A5. A run in which both processes were paused and resumed in turn ended with the old one's exit.

**Test.** `tests/failover.test.js`, "a replaced process stops even if the standby has stopped before it returns".

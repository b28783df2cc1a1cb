# B26: short checkpoints stalled all withdrawals

**Found by** an independent tester (a model). A client without a key collected signatures for one more leaf every 4 s, and a withdrawal never got its checkpoint.

**Cause.** Each checkpoint restarted the checkpoint interval, and renamed the task, which restarted the bridges' turns.

**Fix.** `CheckpointWait` measures from when the withdrawal began to wait. After one interval its checkpoint is due, and the turns count from then. Signing only the whole tree was rejected: the bridges' counts differ at any instant under load.

**Tests.** `PolicyTest.AShorterCheckpointDoesNotRestartAWithdrawalsWait`; `bridge_provider.test.js`, "checkpoint a withdrawal however new the last checkpoint is".

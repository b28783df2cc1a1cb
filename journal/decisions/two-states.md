# Two states instead of three

## Problem

Each block was applied three times: by the state that speculated, the live state and the replica. That was 2.7 of a validator's 9.9 µs per order at 400,000 orders/s
([where-the-time-goes.md](where-the-time-goes.md)). The live state existed so that a misprediction never waited for a copy ([speculative-execution.md](speculative-execution.md)).

## Options

| Option | Applies | Verdict |
|---|---|---|
| An undo log, with reads and snapshots of the same state | 1 | Every mutation of about 30 containers must log itself. Reads would wait for finality, and a snapshot would pause execution for up to 0.7 s. Not built |
| Copy-on-write pages, or `fork()` for snapshots | 1 | A block touches pages all over the state, so it would copy more than it applies. The simulator cannot fork. Not built |
| No speculation | 2 | It exists as a switch. Finality is about 10 ms later at 150,000 orders/s |
| The replica applies a recorded difference | 1 and a copy | Apply is cache misses, and the difference misses the same lines. Not built |
| **The live state speculates, and a copy of the replica replaces it after a misprediction** | 2 | Chosen |

The earlier objections to the last option were that a trader could stall results, and that reads would wait for finality.

- **Stalls are bounded by time, whatever their cause.** After a rollback, speculation pauses for 50 times its duration, so rollbacks take at most 2% of execution's time. A rule per lane
  would not do: a faulty leader can cause a misprediction in each of its slots, by showing its proposal to few validators.
- **A rollback never waits long for the replica.** No speculation starts while the replica is more than two blocks behind or has a snapshot to encode.
- **Nothing reads the live state any more.** Its readers were logins, the deposit attester, the version report and three loads at start. All of them already took the state's height
  with the answer, so they read the replica now. The cost: a login waits while the replica encodes a snapshot, as a subscription's login did before.

The first design queued those reads behind the speculation, and rolled back if one had waited too long. A login could then have forced a rollback.

## Gain

Two validators, 80,000 orders/s, 40,000 traders, proof `none`, on four vCPUs of a loaded AMD EPYC (Zen 5). The removed apply cost 0.85 µs per order, and a third of the state's memory.
Speculation now costs no processor time, so it is on with any number of cores.

A misprediction delays one result by the time of a copy. `execution_bench` copies 40,000 accounts in 38 ms and 400,000 in 79 ms, on a loaded Zen 5.

## Tests

`SpeculationTest.RollbackAppliesTheBlocksThatTheReplicaLacks`, `FaultyLeadersCauseOneRollbackPerPause` and `NoneStartsWhileTheReplicaLags`, beside the earlier ones.

## An independent test

An independent tester (a model) used a patched program that discards every speculation, or every n-th, on four vCPUs of a loaded machine with proof `none`. It found no diverging result. The one bug, [D34](../bugs/d34-snapshot-stored-after-mismatch.md), is in snapshots.

| Run | Result |
|---|---|
| Three runs of 100,000 orders with extended types, epochs of 50 or 70 blocks, snapshots every 20 to 60, no pause after a rollback, and 45 kills or pauses | About 3,650 rollbacks. `check --strict` passed each time |
| The upgrade from release 0.5.0, with every speculation discarded | `check --strict` passed |
| Every speculation wrong, with the pause; 120,000 accounts, 240,000 resting orders, 1,000 orders/s, two alternating runs | 2 to 7 rollbacks per validator and run, and still 20 blocks/s. Finality p50 68-81 ms without and 79 with; p99 135-197 and 164-179; maximum 169-237 and 262-410 |
| The unpatched program with 40,000 accounts at 3,000 orders/s. One trader sends 133 bad signatures in 14 s, to each validator in turn; two alternating runs | At most one rollback per validator and run. Finality p50 39-41 ms without and 40-41 with; p99 66-72 and 66-68 |
| The same with one bad signature every 5.2 s, which outlasts the suspicion of a lane; one run | Three signatures, and one or two rollbacks per validator. p50 45 ms, p99 159 |
| 120,000 accounts with a snapshot every 40 blocks, 14 kills, and 130,000 scattered or repeated ids of two accounts | 67 trade keys logged in after their authorization, within 1.3 s, and none after its revocation. 31 deposits were credited once. The audit passed |

Two validators that restart in a halt refuse clients as `catching_up` wherever the last snapshot lies. So [the delay of a snapshot](list-pages.md) gave no read in eight such restarts.

# Thread priorities

## Problem

Verification can use every core, in tasks of milliseconds. Consensus and network threads wake thousands of times a second
and a trader waits for each. A node has no privilege, so it can only lower priorities.

## Measurement

Four cores of a shared EPYC virtual machine, Linux 7.3. Five threads spin under the policy in the first column. Three
threads sleep 500 µs and then compute for 300 µs; the figure is how late they finish, in µs, for three runs of 3,000
samples. "Short slice" gives the three a 100 µs time slice through `sched_setattr`.

| Spinning threads | Short slice | p50 | p99 | p99.9 |
|---|---|---|---|---|
| nice 0 | no | 26, 21, 29 | 6,808, 7,629, 7,025 | 10,143, 9,381, 10,076 |
| nice 0 | yes | 437, 22, 560 | 5,077, 3,984, 4,946 | 6,902, 4,052, 6,989 |
| nice 5 | no | 29, 24, 110 | 186, 3,189, 6,093 | 9,129, 9,185, 7,090 |
| nice 5 | yes | 24, 21, 29 | 1,224, 3,981, 3,959 | 4,195, 6,049, 4,091 |
| nice 19 | no | 18, 24, 28 | 55, 60, 63 | 124, 168, 97 |
| nice 19 | yes | 20, 24, 27 | 51, 67, 59 | 106, 99, 90 |
| `SCHED_IDLE` | no | 19, 28, 25 | 53, 64, 63 | 109, 84, 86 |
| `SCHED_IDLE` | yes | 21, 27, 27 | 52, 63, 66 | 79, 88, 92 |

## Decision

- Background threads use nice 19. It and `SCHED_IDLE` both remove the delay. `SCHED_IDLE` is slightly better at p99.9 and
  was the first choice, but it leaves cores idle (last section).
- Normal threads use nice 5, and latency-critical threads the short slice. The guess that the short slice would make a
  waking thread always preempt was wrong: it lowers p99.9 by about a third, and against equal priority it raised the median
  in two runs. So long-running work must be background or leave cores free.

A background thread can lose its core for long while it holds a lock. Posting a task to a loop or a pool therefore
takes no lock: producers push onto an atomic list and signal an eventfd or a semaphore.

## Limit: other processes

Priorities order the threads of one scheduling group only. Where the kernel's autogroup feature is on, each session is a
group, so the nodes of a devnet compete as equals, and any other busy process can starve verification.

Seven validators at 8,000 orders/s for 5 s with the `standard` proof, on 32 cores that compilers kept at a load average of
38 to 53. Orders refused, of 40,000, in three alternating runs:

| Background policy | One session per node | One session for all |
|---|---|---|
| `SCHED_IDLE` | 0; 4,391; 0 | 8,133; 167; 27,860 |
| nice 19 | 0; 0; 17,992 | 0; 0; 26,817 |

The guess was that one session would help, because every node's network thread would then preempt every node's
verification. Under this much other load it did not, and the runs are too noisy to rank the two policies. A validator needs
cores that no other process keeps busy.

## `SCHED_IDLE` left a tenth of the cores idle

With 300 ms of checks queued on every validator, 2 of 12 vCPUs were idle. Three times the verification threads halved that
and six times cut it to 0.8, so the threads had work but no core. My explanation: the scheduler counts a core that runs
only `SCHED_IDLE` threads as idle, so it wakes a second one there, and their weight is too small for balancing to undo it.

Four validators and the load generator on 12 vCPUs of a shared machine, `standard` proof, 7 s, two alternating rounds:

| Background policy | Sessions | Finalized of 22,000 orders/s | Idle vCPUs | Pre-confirmation p99 at 11,000, ms |
|---|---|---|---|---|
| `SCHED_IDLE` | one per node | 18,800; 20,000 | 1.3; 1.1 | 3.3; 2.8 |
| `SCHED_IDLE` | one | 18,900; 18,700 | 1.2; 0.7 | 2.7; 4.0 |
| **nice 19** | one per node | 21,400; 22,000 | 0.2; 0.5 | 3.7; 3.6 |
| nice 19 | one | 22,000; 22,000 | 0.5; 0.4 | 4.1; 5.4 |

Nice 19 gains at least 12% of capacity for 0.6 ms at p99. Sessions make no difference that these runs can show.

## A fourth priority

Consensus, peer and log threads now run at nice 2, so that the ingress and clients go first. [block-costs.md](block-costs.md) has the measurements.

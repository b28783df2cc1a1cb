# Simulate whole nodes, not only state machines

**Problem.** The protocol logic is in pure state machines, but most of the faults that other chains shipped (a certificate
that was not stored, a replayed own vote, an abandoned snapshot restore) were in the code that connects them. A simulator
with its own wiring would test a second, different validator.

**Options.** None of these was measured; the choice was made before any code existed.

1. One composite state machine with a command list, driven by a real node and by the simulator. Recovery, the execution
   pipeline and the ingress would each need two drivers.
2. Templates over storage and network types. No virtual calls, but every service becomes a header, and compile times
   with Asio and Beast were already a known cost.
3. Four small interfaces (`Runtime`, `Network`, `FileSystem`, `RandomSource`) under everything. One virtual call per
   frame or task, never per order.

**Chosen: 3.** The simulator runs `create_validator()` and the SDK unchanged. The price is a rule that nothing may block or
read a clock directly, and a simulator that is slower per seed than one for consensus alone, so both exist.

It also gave a tuning knob for free: services only ever `post()` to each other, so the peer network and the ingress can
share the consensus thread or have their own (`has_network_threads`) with no other change.

## The simulator

Connections behave like TCP: loss and partitions delay frames, and only a reset loses them. That choice found the first
bug below, which dropping messages would have hidden. A Byzantine validator is a production one whose outgoing frames are
rewritten and signed again, so no misbehavior lives in production code.

A seed first cost 0.39 s of processor time, with signatures already replaced by a hash. A third of it was
`libsecp256k1`: every validator tests the same dummy outputs for being curve points. That pure function is now cached at
link time. With jemalloc and a shorter search for upcoming leaders, a seed cost about 0.3 s; the three were not timed
separately, and the machine was busy. Aiming faults at epoch changes later made the runs longer.

| Found | Seeds | Fix |
|---|---|---|
| A proposal held up by a partition arrived seconds late, and reads dated the block from its arrival | 1 of the first 800 | The block's own time bounds its age, less 500 ms for clock skew |
| After loading a snapshot, reads gave the process's age as the block's | 3 of 800 | The age follows the ledger's readable height, however it was reached |
| The chain halted for good when a newcomer was needed for the quorum | 3 of 800 | See `restart-rule.md` |
| A trader stayed for ever with a validator that answered promptly but got every order dropped | 2 of 2,000 | The SDK leaves after 500 ms of drops with nothing saved |
| Twins slowed the chain by half | The same 2 | See `leader-failure.md` |

I took the first two for one bug, and only rerunning the seeds showed the second.

One report was the checker's error. An order of an unregistered account was refused in a block, the trader missed that
update, and was told that the order was dropped. The chain keeps no trace of such a refusal, and "dropped" promises only
that the order had no effect. The check now allows exactly that case.

## Seeds that failed

These were the failures among 100,440 seeds from 7,000,000 on, with protocol version 2. Any change to a validator shifts them.

| Violation | Seeds | What is known |
|---|---|---|
| Blocks never resume | 7000620, 7013832, 7064532, 7080191 | The validator that joined never voted, which fits [a missed first epoch](restart-rule.md) |
| Blocks never resume | 7035297 | The validator that joined had voted, so the cause may be another. Not traced |
| An honest member never votes | 7029567, 7032656, 7043197 | It is the validator that joined. The chain runs without it |
| A block's age is understated by 2.4 s | 7022769 | At the end of a halt in which clocks were stepped. Not traced; the age is now [a bound](block-age.md) |

The 100,800 seeds before the last change to the witness pool had ten failures of the same three kinds.

## Aiming at the rare halts

None of those seeds failed on the commit that listed them, and I did not find the build that produced them. Faults and timing share one
generator, so only a seed's set-up survives a change. Aiming the scenario found the same kinds, and more, in minutes:

| Change to the scenario | Failures | Cause |
|---|---|---|
| Faults start as a newcomer joins, or after it has missed epochs | 12 of 637 seeds with a join | [The missed first epoch](restart-rule.md#a-newcomer-in-any-epoch) |
| The faulty validators stay down after healing | 3 of 600 | [The newcomer needed the dead peer](restart-rule.md#no-stake-without-a-record) |
| The same | 1 of the next 3,000 | A validator left, and every host then lost power. See below |
| Mostly power losses and disk damage, during epoch changes (not kept) | 2 of 4,974 | No halt. One was the checker's: a second check lacked the exception for unregistered accounts. In the other, a client resubmitted an action that its stream had just skipped, and got a promise and then a drop |

In the third row, only the validator that had left still stored one of its epoch's last blocks with its verdicts. Having stored the result, it no
longer served the witnesses, and the others ignored its statuses and replies, because the filter that keeps private data from former members
applied to both directions. Execution stopped for good. It now applies to requests only. Seed 7035297 had the same symptoms, but I cannot
show that it had this cause.

**One faulty validator held the chain to a block a second** in one of about 22,000 later seeds. It reported that it had synced honest lanes' witnesses, and never served them.
A reporter is the preferred source, and once it had 64 unanswered requests, the remaining witnesses waited for it instead of going to their lane's validator. My first guess was that
witnesses that nobody has took every request; ordering the requests by their attempts did not end it. Counting the requests by peer showed the cause. A peer without room is no longer a source.

**Cost of a seed.** It is about 0.6 s on an EPYC core, and the profile is flat. The largest item, at 10%, was the in-memory file system's writes, which
kept a map of unsynced sectors; that is now a vector, and I did not time the change by itself. Huge pages in jemalloc made 8 seeds slower, 3.8 s against 3.3.

## Seeds that still fail

On `d1f8ca5`, seeds 8300775, 8300809 and 8301135 fail, of 5,000 from 8,300,000 on. Each drops an order whose promise was kept, which the simulator has only recently begun to check.
In the first two, the drop is reported one and two blocks before the promised block, so a later action has probably passed the order. In the third it follows that block.

## Details as of release 0.6.0

`sim/weakenings.cmake` writes copies of production sources with the mutations that sim/weakening.hpp lists. Each must be found:

| Mutations | Of | Must cause |
|---|---|---|
| 7 | The safety rules | A fork in the `adversary` layer |
| 9 | The leader | An honest validator's failure in the check of promises |
| 2 | The rule for witnesses | A halt, when one validator withholds witnesses and every host loses power |

`sim/checker_test.cpp` plants a skipped order whose promise was kept, an estimated age that is too low, and a promise that is broken after
recovery from an old disk.

`spec/restart_rule.pml` models four validators and a newcomer over up to five epochs, with any number of stops, restarts and lost disks.
Nobody may sign while it has forgotten a signature, also with `BYZANTINE`, where one validator lies in its answers. If only one validator at a time has lost its disk or stays down, every running one must
come to sign, with its stake, once the faults stop. The search must find a `halt` or `amnesia` for each mutation that the file lists.

# Skipping a failed leader inside its own slot

**Problem.** Blocks come every 50 ms, and a leader's death may cost a gap of 120 ms at most. A shared host stalls a thread
for 10-20 ms, and fewer than 1 round in 1,000 may time out without a fault. That leaves a timeout between about 40 and
60 ms. All figures here are virtual time in the consensus swarm (`pacing_test.cpp`), with one-way delays of 0.5-1.5 ms.

**Chosen.** Silence of 48 ms makes an upcoming leader a suspect, and a quorum of suspicions starts the timeout at once.
Suspicions are standing sets inside heartbeats, not messages per round, so a validator that has been dead for a while is
skipped one message delay after its round begins. The tests hold these bounds: a gap of 75 ms for a leader that dies as
its round begins, 120 ms at any other moment, 60 ms in the steady state with six consecutive leaders of 21 dead, and no
failed round in 100 s with a 10-20 ms stall injected every 20 ms among 7 validators.

These fixed timeouts were too long on real hosts; [leader-detection.md](leader-detection.md) has what replaced them.

**Decided without measuring.**

- *Heartbeats from everyone every 10 ms* is simplest, but is 42,000 packets/s for 21 idle validators. Only the next five
  leaders send that often, and peers watch only the next three, so that a difference of view causes no suspicion.
- *Round trips from ordinary heartbeats* would include up to 20 ms of the transport's deferral, and the deadline adds two
  round trips. One undeferred probe every 100 ms measures them instead.
- *Pacing by the monotonic clock alone* drifts by each proposal's queueing delay, and 19.5 blocks/s allows only 1.3 ms of
  that. *By the wall clock alone*, skew becomes gaps. The first version let the wall clock correct the monotonic
  estimate when the two agreed within 25 ms. On separate hosts it gave 18.6-18.9 blocks/s with no fault, probably because
  their clocks differ by about that much. Each validator now keeps a monotonic schedule that follows the earliest
  arrivals, and makes up at most 15 ms per block.
- A validator's own stall is subtracted from its peers' silence. Otherwise one stall of a shared machine makes everyone
  suspect everyone.

**What failed.**

1. With one slow link, a validator saw votes without their proposal and asked a voter for it. Voters forwarded only the
   proposal of their current round, which by then had ended, so the validator learned the block late and then proposed
   late: gaps of 77-79 ms. I first blamed the 8 ms wait before asking, and 5 ms changed nothing. Forwarding the previous
   round's proposal too, and asking suspected peers last, brought the gap within 58 ms.
2. With a uniform delay of 2 s the chain did not start in time, because each block was older than the 1 s tolerance on
   block time when it arrived. The tolerance now includes the round trip.
3. A leader may say that it will not propose, and is then skipped with no penalty. In the whole-node simulator a pair of
   twins said so to one validator and proposed unavailable batches to the others. That validator never suspected it, so
   there was no quorum of suspicions, each of its turns cost 200 ms, and the chain made about 10 blocks/s. A round that
   outlasts the proposal timeout now counts against its leader, whatever the leader said.
4. The tolerance on block time first doubled in both directions with each timed-out round. Reading the code again showed
   that faulty leaders could fail five rounds on purpose and then date a block 32 s ahead, which would expire every order
   until the clocks caught up. It now grows only toward the past; the leader with the slowest clock keeps the chain live.

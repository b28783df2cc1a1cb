# Sharing verification without a feedback loop

The set-up is that of `dissemination.md`. A check costs 140 µs on an idle core, and 228 µs on these hosts under load.

**Sharing against everyone checking everything.** Counters show 7.3 to 7.7 checks per order with 21 validators of unequal
stake, against 21. At 150,000 orders/s that is 260 cores against 720, so the second was never run at that rate. It stays
behind `checks_every_batch`, for an operator who will rely on no peer.

What went wrong, in order:

1. **The ring was rebuilt without unavailable validators.** Two validators that disagreed about one peer then disagreed
   about every batch, and verdicts waited for the 45 ms step-in: 19 ms on average after finality at 20,000 orders/s.
   Now a skipped validator keeps its position. The wait fell to 4-5 ms at 60,000 orders/s with proof `none`.
2. **An overloaded validator dropped its own duties** as soon as it noticed, 20-30 ms before its peers could know.
   It now keeps them, and skips those that peers decide first.
3. **The local pool competed with the validator.** Verifiers got 12 ms of work each, too little to cover the round trip,
   so 2.45 cores of checks ran on each validator's host. At background priority they should have cost nothing, but log
   syncs took 10.6 ms and execution 42 ms. With 25 ms of work per verifier, shared by free room, the local pool fell to
   0.2 cores. With a step-in delay that follows the peers' backlog, in the same run: pre-confirmation 22 / 52 to
   14.5 / 34, finality 285 / 465 to 121 / 177.
4. **Stepping in displaced duties.** Whenever its own queue was briefly empty, a validator filled its whole window with
   late batches. Its next duties were then late, and others stepped in for those: 30% of all checks, at a load that the
   cluster had just carried. Stepping in now takes at most half of the window until a verdict is 150 ms overdue.
5. **Steps were 10 ms apart, but a check took 50 ms to come back** under load, so several validators stepped in for one
   batch. Spacing steps by the check time raised goodput at twice the capacity from 31,000 to 37,000 orders/s. About 45% of
   checks are still step-ins there, but most replace a duty: the total is 9.2 checks per order.

**Decrypting early.** A proposed block's batches are decrypted while consensus runs, and verification and execution share
the result. Opening is about 0.7 µs of an order's 2.2 µs in execution. Its own effect on finality was below the noise.

**Speculative execution** was not built. At 150,000 orders/s the last verdict arrives 22 ms after finality, so executing
before finality would also mean executing before the verdicts, and rolling back for one bad signature, which any trader can
send. It could save at most the 24 ms of execution. It was later built without a rollback ([speculative-execution.md](speculative-execution.md)).

## Details as of release 0.6.0

A batch's digest picks one of a few hundred rankings of the validators, which follow from the stakes and give every
validator about the same load. The shortest prefix with more than a third of stake are the batch's *checkers*, and broadcast their
verdicts. Validators that are down, distant, not voting or overloaded move to the end. The substitute of a checker that goes down checks its open batches first. If no verdict is decided soon
after the batch is proposed, the next validators *hedge*: as many as the missing reports' stake needs check it too, and fetch the
witnesses if they lack them. In the end each checks for itself. Everything that depends on state (key, replay, expiry, margin) is
checked by every validator.

The next two leaders get every witness too, and propose only batches whose witnesses they hold or more than a third of stake reports.
That holds while guards get them, no link queue is reported, and all lanes' batches take under half of `lanes.max_direct_bytes_per_second`: about 60,000 orders/s by default.

Otherwise a leader gets extra witnesses only from the other upcoming leader. Any other ingress has sent a batch's witnesses by the time that the leader has
the batch, so the leader proposes it on trust. If a proposed block stalls without a lane's witnesses, every validator distrusts that lane for a minute, and
for twice as long each further time. Leaders then propose its batches only with the witnesses or with reports from more than a third of stake.
The same holds for a lane whose validator is down.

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

# Overload: refuse early, and keep clients where they are

**Problem.** The first version collapsed past its capacity. On one machine it finalized 11-19% of 10,000 orders/s, where
the current one finalizes 53-68%, and it pre-confirmed orders that it then dropped.

1. **Orders expired on their way to a block.** The SDK counted expiry from the newest *result*, which trails consensus by
   10 blocks or more under load, and the ingress judged expiry by the same stale height. The SDK now measures that lag from
   block times, against the lowest delay it has seen, so it needs no synchronized clock. The ingress refuses an order that
   would expire within two blocks of the finalized height. Drops in those runs went from about 110,000 to 0-5.
2. **Clients moved and sent everything again.** Validators admitted 134,000 orders/s while 75,000 were finalized. I first
   blamed the load generator, which did have one connection thread where it needed several, but the duplicates stayed.
   Counting failovers by cause showed it: 367 of 427 were "no recent block". A result 500 ms old looked like a halt, though
   results kept coming. A chain now counts as stalled only if it has also stopped advancing, and a client moves only after
   a continuous stall. Failovers at twice the capacity: 427, then 1, then 0.
3. **The backlog limit** went from 0.4 to 0.3 s of verification, so that it acts before the limit of 12 unexecuted
   blocks, which is all or nothing. It changed together with the last part of 2.

**Considered.** Dropping duplicates at the ingress by order id would need an index of every lane's orders, and would let a
faulty ingress kill an order by sending a corrupt copy first. Not resending pre-confirmed orders would break the order among
a trader's actions when a promise is void.

**A cascade looked like overload.** At 150,000 orders/s, the second after 11,000 liquidations had 111,000 refusals,
although verification had room: settling them (a key exchange per account, and several stealth outputs each) is my
explanation for execution falling 12 blocks behind. The limits are now 22 blocks for orders, 25 for cancels and 30 for votes.
That was not enough. A longer run showed results 1.8 s late at the crash, and with the new limits a run with fewer verifiers
still lost about 300,000 orders there. The cost has to fall: a fixed-base table for stealth addresses (23.5 µs each now), and
deriving accounts' channels before they are needed, were the next things to try. [vector-curve-arithmetic.md](vector-curve-arithmetic.md)
has the measurement and the fix.

**Idle cores under a backlog.** On one 32-vCPU machine, 4 validators finalized 28,000 of 40,000 orders/s with 6 vCPUs idle.
There were two causes, and a profile found two more costs that grow with the backlog itself:

| Cause | Evidence | Fix |
|---|---|---|
| One request filled the local pool's window, so all threads waited for the slowest to finish | From the code; this was my first suspect | One request per batch, and no window without verifiers |
| `SCHED_IDLE` | 12% of capacity ([thread-priorities.md](thread-priorities.md)) | Nice 19 |
| On every event the ledger asked for each unexecuted block, and each answer walked all its batches | 12% of all validators' processor time, a quarter of the core threads' | A height that awaits verdicts is answered at once |
| Every validator counted as behind, and polled all peers' statuses every 60 ms on the sync mesh | Sync threads at 0.75 vCPUs with 21 validators | Statuses share the live mesh's packets: 0.18 |

Each batch also costs all validators packets and signatures, about 1.3 ms in all with 21, however few orders it holds. While
checks wait for the validator's own cores, the batch interval now grows up to fourfold. With 4 validators on 12 vCPUs the core
threads went from 2.2 to 1.4 vCPUs at saturation, and pre-confirmation p50 from 5.5 to 6.6 ms. A validator with verifiers
keeps its interval, since its own cores are not the limit.

All of these together, with signatures verified eight at a time, on an idle 32-vCPU machine, three alternating runs of 12 s:

| Offered | Finalized before | After |
|---|---|---|
| 21 validators, 14,000 orders/s | 4,400; 4,100; 4,900 | 7,100; 8,400; 9,100 |
| 4 validators, 70,000 orders/s | 25,800; 21,700; 24,100 | 30,900; 37,000; 33,900 |

Overload of any other resource is in [congestion-control.md](congestion-control.md).

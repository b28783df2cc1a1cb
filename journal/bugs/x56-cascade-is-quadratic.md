# X56: a cascade's time grows faster than its size

**Found by** an independent tester (a model). 200,000 bankrupt accounts held a chain at 2 to 9 blocks a second for 14 s.

**Cause.** A block closes at most 4,096 positions, but `compute_shortfalls` valued every waiting account before and after that, to reserve the profit that
they could not pay.

**Fix.** No account is bankrupt any more, so nothing is reserved ([the design](../decisions/mark-moves.md)). Finding, closing and reviewing accounts each have a
budget per block, and an account that waits has review levels.

Three alternating runs of each, on one or two cores of a 32-vCPU EPYC machine that was fully loaded with builds. The new runs searched 150,000 units per
block, which was then lowered to 100,000 because those blocks were the longest.

| Case | Release 0.5.0 | Now |
|---|---|---|
| Replay of a fall of 15%, 20,000 accounts: total; longest block | 1.6-2.2 s; 78-124 ms | 0.34-0.37 s; 20-21 ms |
| The same with 80,000 | 24-27 s; 393-567 ms | 1.6-1.7 s; 27-32 ms |
| `exchange_bench`, 22,000 liquidations: longest block; blocks | 16-18 ms; 22 | 24-28 ms; 19 |
| The same with 220,000 | 163-180 ms; 189 | 48-50 ms; 200 |
| `exchange_bench`, ordinary flow, per action | 724-888 ns | 759-802 ns |
| `exchange_bench`, one sweep | 6.1-6.7 ms | 5.6-6.5 ms |

**Tests.** The `Cascade` tests count the accounts that each block values. From 20,000 to 80,000 bankrupt accounts the total grows from 115,000 to 498,000, and no block values more than 60,099.
`Cascade.CountFindsX56InVersion3` runs the same count on the old rules: from 203,000 to 2,362,000, with 160,000 in one block. The tester's script, which does measure time, fails on 0.5.0 and passes now.

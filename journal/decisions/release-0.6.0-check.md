# The promise check before release 0.6.0

No earlier check had 21 validators under heavy load together with bundles, both SDKs, the gateway, pruning and the bridge. An independent
tester (a model), who wrote none of the product, listed the promises of the brief and of [promises.md](../../docs/promises.md), recorded what
clients sent and got back under faults, and checked the record with a checker of its own. The harness is outside the repository.

**No run broke a promise that was checked.** Runs 4 and 5 shared an overloaded machine. [Runs 7 to 9](#the-runs-after-the-last-fixes) had nearly all of it, and 9.5 million orders.

## The set-up

| Part | What it was |
|---|---|
| Chain | Stakes from 3 to 10, one network namespace per validator, 2 observers and a shared archive. Epochs of 300 blocks, snapshots every 100, a retention of 1,024. Proof profile `none` |
| Load | `tuvalo load` through the C++ SDK, with atomic bundles, 5% of extended orders, cancel-alls and dead-man switches |
| TypeScript SDK | 5 accounts, 3 of them sub-accounts: 2 direct, 2 light and 1 automatic. Each sent up to 40 calls a second: orders of every type, amendments, bundles, transfers and withdrawals. A second client of each account only listened |
| Gateway | One account with 4 HTTP workers: orders, cancels, atomic batches, and retries after -1007 |
| Bridge | Deployed by the steps of [bridge.md](../../docs/bridge.md) on anvil, with a bridge per validator, a dispute period of 12 s and the default `lockStakeBps`. A deposit every 0.7 s |
| Faults of up to 32% of stake | Killed, paused, cut off from peers, cut off from everything, and cut off in one direction. Restarts on an old disk and on empty disks |
| Halts | The network split in halves, 39% or more of stake paused, and every validator killed |
| Other faults | The gateway, bridges and an observer killed; the EVM node paused; SDK clients replaced; an observer restarted on an empty disk after pruning |

A seed orders the faults. Each lasts up to 4 s, and the next begins about 4 s later, whether or not the nodes have recovered.

The tester's accounts traded only in two markets of their own. So the checker had every order of those books, and `tuvalo check --strict`
could still recompute the load.

## What was checked

The counts are checks in run 4 below. The checker shares no code with the product, and has its own decoder for the load's history.
In every run it also plants 71 violations in the record, at least one for each of its 49 checks, and fails unless it detects each.

| Promise | How | TypeScript SDK, gateway and nodes | C++ SDK |
|---|---|---|---|
| P1: no two nodes differ | Block hash and result root of every retained height of every node; links and signers' stake | 27,967 | |
| P1: nothing final is replaced | Each block that a node showed or a client verified, against the final chain | 8,123 | 36,448 |
| P1: a saved action stays saved | Its outcome is in the account's updates at that height | 11,470 | 1,291,692 |
| P1: nodes recover by themselves | Each is healthy at the end, with its whole retention, and none has exited | 23 | |
| P1: only archived heights are pruned | `archive verify`, and an empty observer rebuilds the pruned heights | 1,024 | |
| P2: price-time priority, cancels first | A separate order book matches one market again, and compares each fill and the book's refusals | 5,120 | |
| P2: an action executes at most once | By its id. In the TypeScript SDK also with the signed terms | 12,351 | 1,291,983 |
| P2: an order id is accepted once, and fills only while open | The events of each id, with resent orders | 9,037 | 280,970 |
| P2: order within a stream | Execution against submission | 9,867 | 647,278 |
| P2: bundles | Atomic ones place all or none. In the TypeScript SDK, positions are consecutive | 2,452 | 1,038,237 |
| P2: cancel-all and dead-man switch | No covered order fills or fires afterwards | 1,699 | |
| P2: pegs; expiries; attached orders; stops and trailing stops; maker protection | Against the published reports and block times | 111; 196; 218; 646; 162 | |
| P2: conservation | Both sides of each fill, and balances from events. For the tester's accounts also exact fees and cash flows | 4,171 | 302,042 |
| P2: reads | Balance, positions and open orders equal the updates up to the read's height | 347 | |
| P2: transfers | One debit and one credit in one block, or neither | 541 | |
| P3: never silence | Each action is saved or dropped. `unknown` only after its client closed | 17,594 | 2,360,000 |
| P3: a promise is kept | If the promised round has a final block, the order executes at most 4 blocks after it: one of deferral, and three for its stream | 9,180 | 1,030,791 |
| P3: a dropped action never executes | No outcome other than `skipped` | 6,032 | 1,068,308 |
| P3: no update is missed | Each links to the previous one. Two clients agree, and so does a third that reads 900 blocks again, starting at a validator that had lost data | 8,380 | 248,653 |
| P3: the gateway tells the truth | Replies; final queries, trades, stream events and the balance | 1,431; 1,402 | |
| P4: no block without a quorum | Block times and reads in each halt; blocks resume within 15 s | 493 | |
| P4: ages | An age is an upper bound within 250 ms, and a block of 2.5 s is never `live` | 8,441 | |
| P4: a halt is reported | By the nodes and the SDKs | 126 | 3 |
| P5: fresh addresses | Outputs are sorted, and no tag or address repeats | 94,402 | |
| P5: statements | Each balance change has its published output. For the tester's accounts, the viewer key rebuilds exactly those | 3,742 | 31,114 |
| P5: no plaintext | A search for account ids, order ids and destinations in public replies, the archive, the nodes' logs, an observer's disk and a validator's | 975 MB | |
| Bridge: deposits; withdrawals | Each has its own amount or recipient, and is credited or paid once. A failed withdrawal pays nothing | 142; 132 | |
| Bridge: the contract | Its balance changes by the chain's deposits less its withdrawals, and no bridge locks it | 22 | |

## The runs

One virtual machine with 32 vCPUs, shared with compilers and other tests, at commits from 63ac712d to 043f4568. `tuvalo check --strict` passed in each run.

| Run | Validators | vCPUs | Load | Sent | Finalized | Refused | Dropped | Violations |
|---|---|---|---|---|---|---|---|---|
| 1 | 4 | 2 | Cascade, 500/s for 80 s | 40,000 | 37,226 | 2,056 | 718 | 0 |
| 2 | 5 | 2 | Cascade, 15,000/s for 80 s | 1,200,000 | 283,674 | 832,368 | 83,958 | 0 |
| 3 | 7 | 4 | 3,000/s for 80 s, with 350 light C++ clients | 240,000 | 200,226 | 33,441 | 6,333 | 0 |
| 4 | 21 | 24 | 10,000 to 60,000/s in 24 s, then 20,000/s for 76 s | 2,360,000 | 1,291,692 | 997,907 | 70,401 | 0 |
| 5 | 21 | 24 | Cascade with 3,321 liquidations, 15,000 to 40,000/s in 12 s, then 20,000/s for 78 s | 1,875,000 | 930,478 | 905,949 | 38,573 | 0, after a correction of the checker |
| 6 | 7 | 4 | As run 3 with a cascade, for 90 s across a funding hour | 270,000 | 251,330 | 16,776 | 1,894 | 0 |

Runs 4 and 5 had 10,000 traders on 64 direct clients, and 120 markets. Without a fault, run 4 finalized all of 10,000 orders/s, 93% or more of 20,000, and at most 28,000 in a second.
**That is not the machine's limit:** in run 5 other programs took 12 to 21 of its vCPUs during the load, and the load average was 120 to 210 in both.
The load generator was up to 4.9 s late.

In those two runs the longest gap of block time at a fault of a minority was from 115 ms to 1.7 s. In run 6, which was not overloaded, it was 56 to 135 ms.

## The runs after the last fixes

A second tester (a model) ran the unchanged harness on all 32 vCPUs, with 21 validators, 120 markets, and 10,000 traders on 50 direct and 350 light C++ clients.
In each run all 49 checks held, all 71 planted violations were detected, no order of the load was unresolved, and `tuvalo check --strict` passed on 23 of 23 nodes.

| Run | Commit | Seed | Load | Sent | Finalized | Refused | Dropped | Updates recomputed | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 7 | bfcffe09 | 1 | 30,000/s for 90 s | 2,700,000 | 2,425,811 | 264,224 | 9,965 | 367,255 | 0 |
| 8 | bfcffe09 | 2 | Cascade with 4,876 liquidations, 30,000 to 50,000/s in 12 s, then 40,000/s for 73 s | 3,400,000 | 2,836,638 | 549,571 | 13,791 | 560,452 | 0 |
| 9 | f545e144 | 3 | 50,000 to 70,000/s in 12 s, then 50,000/s for 54 s | 3,420,000 | 2,789,592 | 618,197 | 12,211 | 411,979 | 0 |

- Runs 7 and 8 had every kind of fault. The disk limited the length of run 9, which had all three halts, a killed minority, one cut off from its peers, empty and old disks, and killed bridges and a killed gateway.
- Before the first fault, each run finalized its whole rate, to the nearest thousand a second. The highest was 70,000/s for 4 s, so **the machine's limit was not reached**.
- The longest gap of block time at a fault of a minority was from 60 to 493 ms. The load generator was up to 0.5 s late.
- In samples 10 s apart during the load, a simulator at idle priority took 1 to 10 vCPUs in runs 7 and 8, and other programs at most 0.3. In run 9 others took at most 1.1.

The TypeScript SDK reported 234, 13 and 5 actions as dropped after a pre-confirmation. Each had the promise of a round with no final block, at the start of a fault, and such a promise is [void](../../docs/promises.md).
In run 7, 207 of them were promised in two rounds, for 0.9 s each, just after a minority was cut off from its peers or in one direction.

## Alarms that were the tester's errors

| Alarm | Cause |
|---|---|
| The bridges locked the contract | `tuvalo load` credits its makers' deposits without the contract, so the lock was right. The contract now gets a surplus first |
| A new client with `resumeAfter: 0n` got no updates | Updates are pruned with their heights, as documented. A second client now listens from the start |
| An empty observer lacked old heights after 30 s | It followed from height 2,101, and read the heights from 2,048 to 2,100 only once the archive had their group, 52 s later. So its backfill can wait for up to 1,024 blocks. The harness now waits that long |
| A stop fired one block after the report that passed it, in run 5 | The crash's move of the marks took four blocks, and [new reports wait](../../docs/trading-rules.md#how-marks-move) for its end. A lagging mark is not published, so the checker leaves out stops that are open in such blocks: 34 of 449 |
| A planted fill after a dead-man switch was missed, in run 5 | A switch fires in a block exactly at its timeout, and the checker expected the next. It is now stricter |

## Not checked

- Power loss, full or damaged disks, wrong clocks, and slow or lossy links. A killed process keeps its unsynced writes.
- Faulty validators, forged replies, slashing, stolen keys, reorganizations of the EVM chain, changes of the validator set, upgrades and standby hosts.
- Signatures and Merkle proofs. The SDKs and `tuvalo check` verify them, and this checker takes what an SDK accepted.
- Matching, margin, liquidations and funding of the load's accounts. Only `tuvalo check --strict` recomputed them.
- Reduce-only orders other than attached ones, isolated margin, fee tiers, stale or paused markets, and authorized keys.
- Whether the bridges notice a false deposit below the contract's surplus.
- Fair shares under overload, limits on memory, and every figure of speed. The `standard` proof was not used.
- Linking by statistics or timing. The search finds only identifiers in plain form.
- The trading page, the terminal, the relay, the gateway's WebSocket API and a gateway with many accounts.

# A checker that shares no code with the node

## Problem

`tuvalo check` replays orders through the production exchange and decodes with the production codec. A mistake in either
is on both sides of its comparison. It also had two weaknesses of its own:

- The exchange breaks ties in liquidation by account index, and `check` assumed that trader i had account i. A
  registration that is refused under load lands in a later block. `check` now orders traders by the height that their first
  update links to. I fixed this from reading the code, and did not see it cause a false alarm.
- Any surplus envelope in a pruned block, such as a copy resent after a failover, counted as an order of another run. From
  then on a wrong fill was only a warning, with exit code 0. `--strict` makes it a failure, and `bench` and the system tests
  use it. Without the flag the last line says "in part": a chain that other clients trade on is not in violation.

## Could it be written from the documents?

Not entirely. The trader's protocol and the hashes were enough as written. These were missing, so I took them from the
source and added them to the documents: the history file; the encodings of blocks, public results and bodies, and four hash
tags; the order of refusals; the rounding of a partial close; the order of a cancel-all's events. `execution.md` had
liquidations before triggers, and the code and `trading-rules.md` the reverse.

I had read the exchange's source when I wrote the auditor's rules. They are a second implementation with other data
structures (one B-tree per side, tiered margin as a sum over tiers), but not a clean-room one: a misreading of the rules
that is in the source may be in both.

## Liquidations: three options

1. **Recompute them in full.** Which account gets its turn in which block depends on a review index, three work budgets
   and account indexes. No document promises any of that. A copy would test nothing, and break with each tuning.
2. **Recover the order from the updates.** Updates name no counterparty, on purpose. Cascade accounts are alike, so equal
   fills make the interleaving ambiguous, and a search could give false alarms. Not built.
3. **Check what holds in any interleaving.** Chosen. An account's equity depends only on its own events and the marks, so
   each liquidation's threshold, bankruptcy price and fee can be recomputed per account. Price-time priority becomes "after
   the block, no surviving order is better than one that traded". Conservation becomes "equal multisets of (market, price,
   size) on both sides". It needs no account index.

The price is that the ranking for deleveraging and the insurance fund are not checked. `exchange/property_test.cpp` has those.

## Evidence that it works

- 25 planted violations, in the history or in a node's replies, each give the expected message.
- A devnet's markets have no fees and one tier, and a short run crosses no funding hour, so a real run leaves those rules
  untested. 40 seeds of 500 random blocks against the exchange cover them, and agree.
- Its first run on a real cascade (50,000 orders, 2,113 liquidation fills, 1,108 deleveraging fills) agreed. The one
  failure was my own: a reference into a vector that the same expression grew.

## Pre-confirmed orders, and reads during the run

A second reading of the promises against the checker found two gaps. "In the next few blocks" was held only by the expiry, and
P4 was checked only by one status request after the run, when nothing is halted.

**First try: by order.** "The promised round has a final block, and the order is neither in it nor before it" needs no new
record. I expected rival batches to be too rare to matter, and made it a violation. The first fault run gave 2,036 of them: a
validator that has just restarted builds on a stale tip, and leaders promise those batches. The protocol calls such a promise
void, and the history could not tell void from broken. It now records each promised batch with its predecessor's digest, about
100 bytes per pre-confirmation message, and the audit applies the slashing rule itself. The same seed then gave 1,930 such
orders, 68 promises void by a rival, none broken and none undecided. The count by order stays as a count.

A longer run with 7 validators left 209 of 319,509 promises undecided, because a client records only an order's first
pre-confirmation and so misses some batches. The audit now also looks forward: a promised batch that a later block carries
descends from the earlier tip, so its promise was broken.

**Reads** are recorded by a second process, with the header of each reported height. That also catches a block that a node
served and then lost with its disk, which a comparison after the run cannot.

## Speed

Workers take chunks of 16 heights through every step, and steps with state run in order. Each history has its own order
ledger, the survey of all nodes runs beside the rest, and connections stay open. Before, one thread followed all orders and
recomputed, the survey came first, and each chunk opened new connections.

The recomputation cannot be split, because cross margin joins all markets. It waits mostly for memory. I fed it a generated
cascade from memory (72,000 orders/s, 40,000 accounts, 120 markets), the three variants at once on a machine with a load average of 90:

| 14.4 million orders, one run each | Processor time of that thread |
|---|---|
| Before | 27.8 s |
| Prefetching accounts, no revaluation for a cancel, dropping empty positions, the solvency scan on four threads | 24.6 s |
| And huge pages | 21.0 s |

The four changes of the second row were not measured apart. The old version took 107 s for 64.8 million orders, and following
the orders had taken 37 s more on the same thread. Not built: a heap with lazy deletion in place of the B-tree, which is a sixth
of the time, because fill-or-kill and funding walk the book in order and a checker should stay simple.

A whole audit of 10.8 million orders (9.0 million executed, six histories of 2.1 GB in all, one validator on loopback) took 14 to 21 s
and about 50 s of processor time, in 2 GB of memory, at load averages of 27 to 75. Keeping freed memory in jemalloc saved a tenth
in two pairs of runs; I left it out, because the histories need the page cache.

## What the fault runs found

14 runs of 60 to 340 s, with 4 to 7 validators at 1,500 to 6,000 orders/s, on a machine with a load average of 30 to 170:
45 minutes and 7.4 million orders. Three crossed a funding hour. None broke a promise, and no node exited by itself.

- 2,775 pre-confirmed orders were dropped, explicitly. For 2,767 the promised round never had a final block, and 8 expired
  before it. No final block broke its leader's promise.
- Pre-confirmed orders had been dropped in overload, before admission judged an expiry by the ordered height. I tried to
  reproduce that twice, at 30,000 and 40,000 orders/s on a machine that finalized about 8,000. All 875,017 pre-confirmed
  orders executed; the rest were refused, or dropped without a pre-confirmation.
- In one run a live validator lacked 7 heights at the audit. The test then waited only for height 1. It now waits for every
  height on every node, and the 8 later runs passed. I did not establish the cause; backfill may just not have finished.
- The test missed a real fault, which reading the code found: a validator that had been cut off could lose its lane until
  its next restart. Traders move to another validator, so no promise broke. The test now requires every lane to advance
  after the last fault. I did not confirm that this catches that fault, which a later restart hides.

With promises checked, eight more runs of 60 or 180 s broke none. After a kill of all validators, restarted lanes sign on
a stale tip, and up to 3.4% of a run's orders got a pre-confirmation that a rival made void.

An overloaded single validator later did break P3: see "Busy is not pruned" in account-reads.md.

## The run on separate hosts

63 million orders, 48 faults drawn before the code was final, 21 validators, 42 verifier hosts. No violation. The audit took
156 s on 8 vCPUs with 15.6 GB of histories, which were streamed to its host during the run. Three restarts came 10 to 36 s late,
because setting a data directory aside as an old disk took that long. 16,872 orders executed after a later order of their
trader with no refusal reaching the client, and 1,061 with one. The promise allows that after a failover, of which there were
thousands; the audit cannot tell whether each had that cause.

## After speculation and congestion control

Seven validators in network namespaces, with overlapping kills, pauses, cuts and replaced disks; the counts are in the performance page.

- **A rehearsal failed P4 three times.** Just after a pause, `/v1/status` said `live` with a block over 3 s old. The age was computed at the read, but the
  state came from the core thread's last tick. 0.2.0 did the same in 32 of 32 direct attempts. The state is now derived from the age.
- **`check` failed on a correct chain.** A validator that lagged during funding sent `load` its traders' registrations, which no history held.
- **Orders that execute after a later one** were unexplained before. In an instrumented run, some validator had refused all 1,014 of those whose client
  saw no refusal, and a run without refusals had none.

## Details as of release 0.6.0

The audit reads each history once. It holds the records of about 100 blocks, the books, and 32 bytes of each stealth output. One
thread recomputes the trades, which sets its speed: about a minute for a cascade of 9,000,000 orders and 40,000 traders, on one core of a busy host.

`tests/audit/planted_violation_test.cpp` records a real run, plants violations of each promise in its history or in a node's
replies, and requires the audit to name each. `fill_checker_test.cpp` runs the audit against the exchange
on what a devnet's load does not reach: margin tiers, stale marks, market states, isolated margin, amendments, funding hours and
deferred work. `cascade_test.cpp` does so for cascades of up to 24,000 accounts. `planted_trade_test.cpp` plants wrong amendments, margins, fund payments,
rankings, ties, fill numbers and refusals.

| Part of P2 | How |
|---|---|
| Every outcome and event, in its order and its block; balances, positions, withdrawals, transfers, fee tiers, fill numbers and funding rates | The model executes each block from the actions and the public result alone, with the block's limits on work |
| Ties between accounts | By the traders' order of registration, which `devnet fund` writes to the file `registration-order` in its host's devnet directory ([A12](../bugs/a12-audit-assumes-registration-order.md)) |
| Deposits | Each credit must match one that a client requested. Its height comes from the update |
| The insurance fund | Without the model: it pays nobody, so no fee but a maker's is negative and nothing is written off |
| Insolvent accounts | No account may stay due for deleveraging for 200 blocks |

- The withdrawal queue. It accepts a withdrawal's refusal for that cause.
- Which old client order ids an account has forgotten. It accepts `client_order_id_too_old` only for an id that is not open. A hashed id also needs an account
  that can have forgotten one. Any other must be among more than 96 runs, not between the ids of a counter with a step, and not above the highest id of 16 orders earlier.
- The chain-wide limits of 4,194,304 resting and 2,097,152 trigger orders. It reports a refusal for that cause as a wrong result.
- Oracle prices against their feeds.
- Trade keys, which the load does not send.
- The order within a block whose bodies every node has pruned, or some of whose witnesses no listed node has. It then trusts the positions in the certified outcomes.
- The signatures and Merkle paths of pre-confirmations and drops. The SDK verifies them, and a history holds what it accepted.

The reference model has only the rules of protocol version 4. On a chain that started earlier, the node's own exchange recomputes the trades, first
under the old rules and then after the migration. A wrong or missing update is a violation there too, but a mistake in the exchange's rules is not found.
The audit does not check there that deleveraging is timely, and checks the insurance fund only once the bankruptcies that the old rules left are written off. A note gives the height up to which the reference model agrees.

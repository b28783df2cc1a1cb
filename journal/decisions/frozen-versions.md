# Old rules leave the live code

## Problem

Release 0.5.0 had the rules of three protocol versions interleaved: 76 conditions in `exchange`, about 60 in `execution`, and more in
the test model and the auditor. Every fix had to keep the fault that it fixed, because a restarted validator replays stored blocks,
and a second root for one height is slashable. Version 4 rewrites marks, liquidation and funding, and bundles will rewrite all three steps of a block.

## Where the old rules go

| Option | Result |
|---|---|
| A fourth set of conditions | Rejected. The new marks share almost no code with the old ones |
| Drop replay, and require a clean stop at a snapshot | Rejected. A killed cluster has blocks after its last snapshot, and may be locked on one that nobody has finalized |
| Ship the old binary for replay | Rejected. Locked blocks need consensus, so two programs would have to share a data directory and a network |
| **A copy in its own library, behind the interface of `State`** | Chosen. It costs about 10,000 lines that nobody edits, and no caller changed |

The first copy froze only `apply`, and filtered out what version 4 adds as it applied each order. That was wrong. An order that a leader defers is stored in
the state as it was opened. Bytes that 0.5.0 calls malformed and version 4 can decode would have been stored as well formed, so the snapshot would differ
from that of 0.5.0, and the order would execute or not in the first block of version 4 depending on who wrote the snapshot. The filter now runs when a block is opened, and
opening and settling have frozen copies too.

Still shared are the types of `protocol` and `block_io`, the cryptography, the result header and the history accumulator. Copying the types as well
would need a conversion at each boundary, and nothing has changed them incompatibly yet. `input_filter.cpp` stops the build when an action or a record gains a field.

The frozen copy lost its account views, totals and state hash. It keeps its prefetching: a validator that restarts under load must replay at full speed, and each
edit of that code is a risk with no gain for users.

## Migration

The frozen state is encoded in format 3 and decoded as a live one. A conversion by fields would need access to both libraries' private members, and would see derived values that depend on which snapshot
a validator started from. The encoding has none of those, and the live decoder checks that money, positions and stake are conserved.

## Leaving 0.5.0

It is the mechanism of [protocol-upgrades.md](protocol-upgrades.md) again. The new release acknowledges the pending set under a third hash tag, and an announcement with
that hash starts version 4 from any old version. Every frozen epoch that is 44 blocks old has an implicit pending set. An announcement with an old tag counts for that
set only in version 1, because 0.5.0 ignored it in the others.

| During the last old blocks | Decision | Reason |
|---|---|---|
| New orders and promises | Refused | They would execute by rules with known faults, and the SDKs speak only version 4 |
| Orders already in a block or lane | Execute | Their blocks may be locked |
| Account reads | `unavailable` | The frozen views had wrong liquidation prices, and would show zero in new fields. Migrating a copy for each read costs the whole state |
| Updates, markets, staking, logins | Served | They hold no derived figure |
| Operators' commands | Sent in the form of version 4 | A chain on version 1 or 2 refuses some with a message, for at most 50 blocks |

## What pins the frozen rules

| Option | Result |
|---|---|
| Keep the old tests, on the frozen library | They check properties, and replay needs equality |
| A seeded workload with pinned roots | `Determinism.*` does this, and stays. Its blocks come from the live harness, so a change there moves the roots |
| **Stored blocks, with the root and state hash of each** | Chosen |

The commit "Add the program that records a chain with release 0.5.0" has the recorder, which the next commit removes because it compiles only against that release.
The sample is `record_chain FILE 10 1 250 6 24`, 1.7 MB. Of twelve seeds, that one reached the most kinds of event.

| Version | Blocks | Outcomes | Liquidation fills | Deleveraged | Triggers fired | Funding payments | Cancels by a switch | Market states | Votes |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 254 | 1,371 | 32 | 14 | 53 | 90 | 9 | | 25 |
| 2 | 285 | 1,562 | 25 | 11 | 69 | 138 | 7 | 8 | 79 |
| 3 | 251 | 1,482 | 29 | 13 | 50 | 146 | 27 | 3 | 44 |

It also has joins, a departure, jailing, slashing, retracted deposits, streams, deferred orders and set bytes in actions' padding. It is too small to reach the limits on work per block.
Its version 1 orders are entries, so the sample of 0.3.0 is what covers masked envelopes.

## The sample of 0.5.0

Version 3 pads every block, and each validator stores 35 KB of encrypted updates for it. The script of 0.4.0 therefore gave 23.8 MB for 147 blocks. A devnet needs 49 blocks
before its first order, and 88 blocks took 14.6 MB. With the updates of two validators removed, as retention would, 90 blocks take 9.3 MB. Two runs of three
missed the moment between lock and finality, so the script now fails unless a block was in flight.

## Measurements

Four validators on loopback, proof profile `none`, on four cores of a busy 32-core host. Each row is one run per case.

| Case | Result |
|---|---|
| 32 recorded chains like the sample, not committed | Every root and state hash matched, and every state migrated |
| One of 2,000 traders and 344,000 outcomes, with 6,100 liquidation fills | Every root and state hash matched |
| 0.5.0 killed under 300 orders/s, eight seeds, with lagging and late validators and observers | Version 4 after 0.7 to 3.1 s; no root changed, and nobody was jailed |
| 0.5.0 and a gateway killed while a bot sends named orders, four runs | After a retry of every name, each had filled exactly once |

The tests that ran over versions 2 and 3 kept passing after the freeze, but only reached the frozen library, so the live code's rules of version 3 had silently lost their tests. They now also run version 4.

## The sample of 0.6.0

`scripts/write-release-sample` now holds the clock's wrapper, which earlier samples had needed and nobody had kept. The sample has 93 blocks in 6.5 MB, with the updates of one validator. Its load
includes a transfer, maker protection, and pegged, expiring, attached and trailing orders. A first run on overloaded cores had only 18 trades, because the load ended at a fixed height that the start had already passed. It now counts bursts.

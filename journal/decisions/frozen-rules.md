# Freezing protocol versions 1 to 3

## Problem

Versions 1 to 3 were interleaved in the engine: 76 conditions in `exchange` and about 60 in `execution`. Each new rule had to leave three old ones exact, in the
engine, its model and the auditor.

## Options

| Option | Result |
|---|---|
| Drop replay: upgrade only from a snapshot at a clean stop | Rejected. A killed cluster is locked on blocks that it must finalize with the old roots |
| Keep the live state, and migrate a copy whenever an old state is read | Rejected. Reads happen every block, and a migration takes time in proportion to the state |
| A virtual interface with two implementations | Each of 25 reads would be declared three times and written twice |
| **A copy in `frozen`, and a variant in `State`** | Chosen. Both alternatives have members of the same names, so each read is one generic lambda |

The types that both transitions take and return moved to the library `block_io`. The migration is the frozen encoder followed by the live decoder.
A state of version 1 or 2 first takes the steps that began version 3, so the live decoder reads one old format.

## Leaving an old version

This is the mechanism of [release 0.4.0](protocol-upgrades.md), for every old version. An epoch that is 44 blocks old has an implicit pending set, and an
announcement under the tag `tuvalo/pending-epoch-4` starts version 4. An announcement under the previous tag counts only for a set that release 0.5.0 would have known.
Old epochs take no new orders, so no SDK needs to know their rules.

## What can still break a replay

The frozen code shares `protocol`'s types. Bytes that release 0.5.0 could not decode, such as a market with an open-interest cap, may sit in an old block and decode now.
`frozen/execution/input_filter.cpp` rejects each later field and alternative, and must grow with them.

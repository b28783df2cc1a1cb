# V5: an older proposal undid a newer one

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

After `governance_delay_blocks` was lowered, a change took effect and was then reverted. Another took effect early.

## Cause

Proposals held every key, and a shorter delay let a newer one take effect first.

## Fix

From protocol version 3, a proposal (`ChangeMarket`, `ChangeParameters`) holds only the keys of its file, and applies them to the
values of its effective height. A proposal that takes effect also removes its keys from those that passed before it. Delaying the
newer one was rejected, because the documented delay would then not hold.

## Tests

`GovernanceTest.AnOlderProposalWithALongerDelayUndoesNoNewerOne`. It uses the new proposal kind, so it was not run on the old
code. The tester's script passes.

## Cost

Two new proposal kinds in the canonical encoding. Version 3 refuses votes in the old form, so operators need the new `tuvalo`.

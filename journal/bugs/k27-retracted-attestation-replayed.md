# K27: a retracted deposit attestation could be replayed

## Found by

The project's own documents admitted it. An independent tester (a model) reproduced it.

## How it showed

Two validators retracted a wrong deposit. A faulty one put their old records into its lane, and 900 USD were credited.

## Cause

Attestations had no order, so any copy counted while its epoch key was in use.

## Fix

From protocol version 3, a record holds a sequence number under its encryption, and counts only if that exceeds its signer's last.
Nodes derive it from the height, so it needs no storage. A record that is overtaken is sent again like a lost one.

## Tests

`DepositTrackerTest.ARetractedAttestationCannotBeReplayedFromVersion3`, under both versions. The tester's script passes.

## Cost

Needs version 3. 8 bytes per record and 40 per validator in the state. A record that is in flight at the upgrade is repeated 2 s
later or more.

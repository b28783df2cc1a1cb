# Replacing the bridge contract

## Problem

[B25](../bugs/b25-outage-uses-up-dispute-period.md) needs a new contract, and the deployed one has no owner and no upgrade. The chain's tree of withdrawals is cumulative, so a new contract would pay every old withdrawal again.
The options were weighed on paper, and only the chosen ones were built.

## Old withdrawals

| Option | Verdict |
|---|---|
| The chain starts a new tree | Rejected. It needs a new rule and a vote, and strands every unpaid leaf |
| The new contract refuses leaves below an index | Rejected. Blocked recipients and amounts below the fee leave unpaid leaves at any index |
| **The new contract asks its predecessor what it has paid, and opens only while that is locked** | Chosen. One more call for each withdrawal, and no condition on the old state |

The bridge reads the predecessor's payments up to the opening once, and stores them with its history.
The first design required the lock for every payment, which was [wrong](../bugs/b54-retired-keys-freeze-successor.md).

## The funds

The old contract pays only leaves of a checkpoint. A checkpoint by consensus keys would be locked by every running bridge, and would train firms to sign forged ones. So a recovery installs a set whose consensus keys are the operator keys,
which signs one leaf and the last lock. Each firm signs all three offline in one step, and no online key can act on the old contract again.

The new contract starts locked. Otherwise stolen keys could submit a checkpoint before any bridge watches it, and collect when the funds arrive.

## Cost

Withdrawals wait for two dispute periods and one finality. The old contract takes deposits during its last dispute period, and nothing can stop that. They are credited, and the operators advance them or move again.
The runtime code grew by about 1.6 KB, of the 24.6 KB that the EVM allows.

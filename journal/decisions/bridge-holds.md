# Holds: the bridge fails closed

## Problem

The contract's only defence was a lock, which lasts until a quorum of offline keys ends it. That is too costly to use on doubt, so the bridge had to guess why its validator lacked a checkpoint.
It guessed "theft" for a validator that was cut off ([B13](../bugs/b13-cut-off-validator-locks.md)), and "outage" for one that a thief had stopped or removed (B14). The two have the same inputs, so no rule can be right in both.
The guess took three validator states, two timeouts and a rule about outages.

## Options

| Option | Verdict |
|---|---|
| Count the time without an answer toward a lock | Every outage of 10% of stake would need a recovery |
| Follow the chain as a light client, or ask the other bridges | A thief with a quorum of keys forges both answers |
| Hold one checkpoint | A thief can submit many, at 262,000 gas each, and the holders must win every race |
| A hold that lasts until its signers release it | If they never return, it is a lock |
| **A hold of all payments and activations, for one dispute period, which the doubters renew** | Chosen |

A hold signs the count of earlier holds, so it needs no agreed time, and a signature counts once. The bridge renews it at its middle, which leaves half a dispute period to get a transaction in.

A validator that has left cannot confirm anything again, and would hold the activation that removes it forever. It stops doubting only if its own state shows its operator's request to leave, which takes the offline key.
Jailing and slashing do not count, because a thief can cause them.

## Cost

Withdrawals wait while 10% of stake is absent with its bridges running. Before, a dead validator delayed nothing, and a cut-off one locked everything. The operator can end the wait by stopping the bridge.

## What went wrong

The first version judged only after each request to the validator. A stopped validator blocks a request for 5 s, so the hold came up to 10 s late, and the test missed that because it looked only at the end.
The verdict now has its own thread, and the test tries to take the money throughout.

## Replaced tests

| Removed | Successor |
|---|---|
| `AValidatorThatCatchesUpForeverGetsHalfOfItAndOneThatHasLeftSuspectsNothing` | `AValidatorThatAThiefHasStalledStoppedOrRemovedHoldsForAsLongAsThatLasts`, `AValidatorThatHasResignedSuspectsNothing` |
| `AMemberThatIsNotCurrentStillLocks`, `AProofOfItsRemovalCountsOnlyAfterAnOutage` | The three of `UnknownCheckpointTest` |

An independent tester (a model) compared them. Each input that locked before now holds, as early or earlier, and each that did not lock still does not.

# Proving that an order was dropped

## Problem

A client must end every order in an outcome or a drop, and may believe neither on one validator's word. Under overload,
thousands of refused orders expire in the same block, so the cost per drop matters most when there is least to spare.

## Options

None of these was measured against the others. The costs are counts of signatures, at about 25 µs to sign and 58 µs to verify.

| Option | Cost for 10,000 drops of 100 accounts, with 8 validators making a third of stake |
|---|---|
| Each validator signs each order id | 80,000 signatures, and outcomes indexed by order id |
| Each signs a list of order ids | Few signatures, but 32 bytes per order to each validator, and the same index |
| Each signs "at height H, these accounts' latest updates are at X" | 8 signatures and 800 logins, and no index by order |

## Decision

The third. Account updates link to their predecessors, so a client needs one number per account: the height up to which it
has every update. An order that expires by that height and was in no update is dropped. The same number detects missed maker
fills and is all that a restart needs besides the signed actions.

That number rises with the account's own updates, so a busy account proves its drops with no request at all. An order that
never left the client is dropped without proof.

Validators need not agree on X. More than a third of stake saying "at most your number" includes an honest validator, and so
does more than a third saying "above it". Counting those two answers, instead of equal statements, means that replies with
different subsets of accounts still add up.

The client asks the validators itself. Gathering through its own validator would save connections, but that validator is the
one under suspicion, and the direct path would still be needed.

## What it costs

- An idle account on its own connection opens 8 connections to prove one drop. With 40,000 such connections under overload
  that is 320,000 handshakes. See the last section.
- A revoked key cannot log in, and pruned updates cannot be fetched. Such an order ends as `unknown`, which is explicit but
  is neither an outcome nor a drop.
- Updates of unregistered accounts are not linked, so a missed refusal shows as a drop. Both mean no effect.

## A hole found by reading the code

The first verifier accepted a result from any known epoch at any height, so a third of a validator set that had long since
unbonded could have forged today's outcomes. It now bounds each epoch's heights by the proof of the epoch after the next.

## Handshakes under overload

The count of 8 connections was too low. A round asked every validator after 80 ms, and discarded a connection that was not
ready after 500 ms. Overload makes handshakes slower than both, so each client opened all connections again and again.

Thirteen validators with the `standard` proof and the generator on 16 shared vCPUs; 2,000 connections with independent probes,
25,000 orders/s for 2 s, of which about 70% are refused, and 6 s to resolve them. A proof needs 4 more connections per client, so
the floor is 8,000. The counts include failovers. The host was busy, and the process was limited to 20,000 descriptors.

| | Connections opened | Unresolved of 50,000 |
|---|---|---|
| Release 0.2.0 | 95,000, 76,000, 97,000 | 22; the other two runs wrote no report |
| One more validator at a time, all after 1 s | 53,000, 55,000 | 2,901, 6,266 |
| **Also a 3 s connection timeout, and no more validators while over a third of stake is still connecting** | 20,000, 24,000, 32,000 | 0, 1,266, 831 |

A validator that refuses the connection is replaced at once. Unanswered requests do not stop the round from widening, because
a silent connection may last a minute.

The 8 connections themselves remain. Removing them needs the client's validator to gather the statements, which is a new message
both to traders and between validators.

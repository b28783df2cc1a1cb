# Changing the validator set without losing the quorum

## Problem

A newcomer has no state, and must not get the previous epoch's key. It can vote only after the snapshot that follows that
key's last block, 40 blocks into its first epoch. If the others are not a quorum without it, those 40 blocks never come:
the chain halts for good. Key rotation, address changes, a departure and even a stake increase by a dead validator have
the same shape.

## Options

- **A fixed churn limit per epoch.** It ignores who is down. With 6 of 21 equal validators down, admitting two more
  leaves 15 of 23, which is no quorum.
- **Let newcomers sync before their epoch.** They would need the old key, which is what they must not have.
- **Test each change against who is alive.** Chosen.

## Decision

Execution starts from the current set and tries one change at a time: removals, stakes, descriptors, newcomers. It keeps
a change if ready stake (seen within 60 blocks, same keys and addresses) is still a quorum, or its share improves.
Newcomers also share at most a fifth of the stake; one with a larger bond enters with part of it, since refusing it would
keep it out for ever. An increase stops below a third, or money alone would buy the veto that admission is meant to
control.

Protocol version 2 replaced that fifth: a newcomer has no stake until it is present ([restart-rule.md](restart-rule.md#no-stake-without-a-record)).

Validators can still die between the choice and the boundary. The key announcement is a second test: it needs
acknowledgements from a quorum of the new set, and in practice only running members of the old set give them. If it does
not come in 200 blocks the set is chosen again.

## Presence

Votes in certificates were the first idea for liveness. A certificate closes at two-thirds, so a validator 200 ms away
is in none, and a leader can leave anyone out. Oracle reports go through the reporter's own lane and get in however far
away it is, so they count too, and are sent even without prices. The price: a validator that reports but never votes is
neither jailed nor underpaid.

## Dealing

A threshold scheme or a distributed key generation would protect nothing here, since every member holds the whole secret.
One dealer suffices, and a member can check the secret against its public keys. Dealers start 400 ms apart and never
stop, so a slow first dealer can still win and no agreement on who deals is needed. A member may hold several candidate
secrets, at most four per dealer, until one is announced.

## Evidence of a broken promise

"The block's lane tip is below the promised batch" would slash an honest leader whose ancestor took a rival of one of the
batch's predecessors. The evidence must therefore include the headers that link the block's own tip to the promised batch.
A leader that itself takes a rival batch escapes; that needs the lane's owner to collude, and never slashing an honest
validator matters more.

## Found late

A node with an empty disk knows only the genesis validators' TLS keys, and both ends of a connection admit only keys they
know. Once every genesis validator has left or rotated, it could reach nobody. `bootstrap_url` lets it fetch epoch proofs
over public HTTP first; they are verified from the genesis, so the URL need not be trusted.

## Measured

Five validators and one observer on a shared 32-core machine, loopback, proof profile `none`, 1,000 orders/s for 25 s,
an epoch every 100 blocks, with one join, one departure and one stake increase: the longest gap between blocks was
88, 76 and 80 ms in three runs, and no order was dropped or unresolved.

## Details as of release 0.6.0

1. Six blocks before the epoch's scheduled end, execution fixes the pending set.
2. A member of both sets deals a fresh secret to the pending set alone. If no key is announced, another starts every
   400 ms.
3. Each member checks the secret against its public keys, syncs it to disk and acknowledges.
4. The dealer submits a quorum of acknowledgements. The block that records the certificate of that result ends the epoch.

A member that missed the secret asks its peers, who answer members of that epoch only. Validators delete a secret after
32 epochs. A pending set that deals no key in 200 blocks is chosen again, and the old set carries on meanwhile.

A block carries an order if it has the order's entry, under a key that is still in
use. No certified block has an entry whose witness was altered.
The request and the evidence name the order by a hash that only its trader and the validators can recognize.

At every height, genesis stake + operators' deposits + fees paid = withdrawn + slashed + all balances, bonds and
unbonding stake.

# A static leader schedule, with suspicion in place of reputation

**Problem.** A trader must check that a promise was signed by the leader of its round, within microseconds and with no
extra round trip. A dead, slow or distant leader must still cost no slot.

**Options.**

1. Reputation: skip validators that failed recently, judged from finalized blocks at a fixed lag. Every client then needs
   a certified, current copy of the reputation state before it can accept a promise, an idle client has to catch up
   before its first order, and validators that differ in finalized height disagree on the leader exactly when the chain
   is in trouble. It also reacts a whole window after a failure, so suspicion is needed as well.
2. A fixed stake-weighted cycle per epoch, and suspicion alone. A round begins about 40 ms before its proposal is due,
   which leaves room for several timeout certificates, so a leader that a quorum suspects is skipped on every turn at no
   cost in block time. Commit votes finalize a block without consecutive rounds, so skipped rounds do not delay finality.

**Chosen: 2.** `Committee::get_leader(round)` is one table lookup from data that the client already has. The cost is one
round of timeout messages for each turn of a dead validator, until downtime jails it.

The cycle is a smooth weighted round robin over 64 rounds per validator, so a large validator's turns are spread out and
the two next leaders are nearly always distinct.

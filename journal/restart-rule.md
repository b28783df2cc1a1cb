# Signing again after a restart

**Problem.** A validator cannot tell an old disk from a good one. It must not sign twice in a round or break a promise
that it has forgotten, yet a whole cluster must restart by itself, and no promise may wait for a disk.

**Promises.** The first plan was to propose nothing through round H + 4, which fits promises made two rounds ahead. With
six dead leaders in a row, the next live leader promises eight or more rounds ahead, so that bound is too low. Syncing
each promise's round would put the disk on the order's path. Instead promises reach at most 16 rounds ahead, a restarted
validator stays out of H + 18, and each write of the safety record reserves 24 rounds. The reservation makes a good disk
safe even if a peer understates H. The price is up to 24 skipped rounds after a whole-cluster restart. In the swarm, 100
such restarts at random moments each had three new blocks within 1.2 s of virtual time.

The swarm found one hole: a validator that entered an epoch while still restarting proposed under a reservation that it
had never written (2 of the first 150 seeds). Proposals now need the synced reservation. Promises in an epoch's first 16
rounds do not, because H + 18 covers them.

**A lost record.** A validator without a record does not count toward its own quorum of answers, and writes no record
until the rule has passed. Otherwise a second restart would find a record and trust it.

**Epochs.** The validator may have signed in the next epoch's first rounds before it crashed, while a quorum is still in
the old one. So the inquiry starts again in a new epoch, unless a block above H + 2 was final in the old one.

An epoch proof exists before the boundary block is final. Entering the new epoch on the proof alone would let one peer
draw validators out of an epoch that still needs their votes. They move only on a finality proof, which the safety
record keeps. That makes the record a few kilobytes larger; a separate file would have needed its own ordering rule.

**Lagging execution.** A validator stops voting when its execution is 20 blocks behind. The whole-node simulator halted
for good on 3 of the first 800 seeds: a newcomer cannot execute until a snapshot 40 blocks into its epoch, so it stopped
voting, and with one other validator down the chain never reached that snapshot. Exempting "newcomers" would need the
previous committee after a restart. Instead any validator whose execution has not moved for 500 ms votes while more than a
third of stake keeps up. A slow executor still holds the chain back.

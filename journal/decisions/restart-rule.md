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

**A newcomer.** A fifth validator joined, an old one lost its disk within 40 blocks, and the chain halted for good: both waited for
a block that needed one of them. The simulator had missed it because it gave newcomers the record of a genesis member.

| Option | Outcome |
|---|---|
| Run `tuvalo init` on a newcomer, or keep a marker beside a new key | A restored backup of the marker would make a lost disk look new |
| Trust peers that hold no signature of it | Its last vote may have reached only a faulty peer, and peers forget signatures in a restart |
| Sign after a final block, without executing it | Narrows the window, but not for a newcomer that starts during the halt |
| Announce to a quorum's disks before the first signature, and read that back | Chosen. The two quorums share an honest peer. It adds about two 50 ms inquiry intervals to a start on an empty disk |

The model found two halts in the first version, which had passed the directed tests. A newcomer could announce, restart before it
had written a record, and never prove again that it was new; the record is now synced first. And a newcomer that misses its whole first
epoch cannot use the rule, because announcements are kept per committee. That one remained for a while; see below. The model's first
form kept every peer's answer in every state and had not finished after 10 minutes and 5 GB. Clearing answers once they are used, with
two lost disks in place of five, leaves 668,000 states.

Reading the code for this showed that a validator without a record counted toward its peers' quorums of answers, though it may have
forgotten certificates. It no longer does.

**How often the missed first epoch halts a chain.** Four of 40,000 whole-node seeds, whose epochs last about 3 s, halt for good on it. In three,
the newcomer was down or cut off for that epoch, and another of the five validators then lost its disk. In the fourth no disk was lost: a Byzantine
validator never stored the announcement, the other peers were no quorum, and a power loss at the epoch's end erased the newcomer's knowledge of a fresh
block.

## A newcomer in any epoch

The eight failing seeds of the last sweep no longer failed on the commit that listed them, nor with any of its last five changes to
validators reverted. All eight have a join. So I aimed the scenario instead: in 40% of seeds with a join, the faults start as the newcomer
joins or after it has been down for up to two epochs. Then 12 of 637 seeds with a join failed, against about 1 in 2,800. I traced three:

- Two halts: the newcomer missed its first epoch, and a peer then lost its disk.
- One newcomer that never voted. It had missed its first epoch, and reached only the idle twin of the Byzantine validator. Its three other
  peers were no quorum, so it never learned H, although the chain was moving.

| Option | Outcome |
|---|---|
| Keep announcements across epochs | Unsafe alone: quorums of two committees need not share an honest peer |
| The same, and ask a quorum of every committee since the join, or always the committee that admitted it | Safe, but peers that have left or have ever lost a disk can never answer, so the halt returns |
| Keep the holders in the record, and check them against each new committee | One peer that never acknowledges can block an old member for good |
| Make a candidate a member only once its node has a record | Removes announcements and every limit, but a candidate must follow the chain and submit records before it is a peer, and a join no longer takes effect at the next epoch |
| List the newcomers in `EpochInfo`, and announce in every epoch while listed | Works, but changes execution's state, both SDKs and the auditor |
| The same, with "its lane is empty" as that list | Chosen. Every block already has every lane's tip, and tips never go back |

The safety argument stays within one committee. A newcomer signs in an epoch only after its announcement in that epoch, or after a block
with its batch is final. In the second case a quorum is locked on that block, which is why a peer checks its highest certified block
and not its final one. The history of committees and one of four record states are gone, and a non-member may now write a record.

The first batch ends the newcomer's protection, so it must wait for a complete record. The model finds a halt if the lane opens without a
record, and another if it opens on a provisional one.

**How many holders.** Peers that are down can neither answer nor acknowledge. Let the newcomer have stake v. If it may proceed without
answers from stake a and without acknowledgements from stake s, safety needs a + s <= 2/3 - v, so no rule of this kind tolerates a third in both.
I kept a = 1/3. The holders used to have to be a quorum, which assumes that a full third can be faulty. Among five equal stakes only a fifth can, so
the rule now bounds the faulty stake by the validators that fit in a third. A fifth validator then completes a quorum while a peer stays down.
Splitting the margin evenly does that too, but halts a set of four after one lost disk.

With both changes, 0 of 964 seeds with a join failed. The model grew to 27.6 million states, and has 6.8 million without a separate bit
for a fresh block in memory.

## No stake without a record

That version is commit `0f7c2ea`. It still halted, and the simulator could not see it, because healing restarted every host. I let the faulty
validators stay down for good. Then 3 of 600 seeds halted with five of six validators running: the newcomer was needed for the quorum, and could not
announce without the dead peer. The bound above says that no announcement rule avoids this while v > 0.

So v is now 0. A validator enters the set without voting stake, and gets it once it is present. Votes, proposals and now price reports all need a
synced record, so a member with stake and no record has really lost its disk. This is the fourth option of the table at a fraction of its cost:
as a member, the newcomer already has peers, a lane and the epoch key. I had missed it because I took "member" to mean "has stake".

| Choice | Reason |
|---|---|
| A stake of 0, not 1 micro-USD | Increases stop 1 micro-USD below a third, so with such a validator down, that unit would decide the quorum |
| The epoch ends early once the newcomer is present | Otherwise it would wait an hour for its stake |
| The same for a validator that returns from jail | A dead disk is a likely reason for its absence |

Announcements, the four record states and the history of committees are gone, and P1 no longer rests on an exception. A validator can now
also join while another is down, which the cap of a fifth refused. The model has 56,000 states. With the faulty validators down for good,
0 of 432 seeds with a join failed.

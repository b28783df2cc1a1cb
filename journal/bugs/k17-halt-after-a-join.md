# K17: blocks once never resumed after a join

**Found by** the simulator. Seed 7035297 showed it once, and the newcomer had voted.

**The build was not found.** The seed passes on `9d67f9c`, which lists it, and on over 20 commits from `37686e9` up to that one. It also passes with `e703cc9`'s change to the witness pool applied to twelve of them,
and on `23b87cf` and `1be2df9` without up to three commits onto which those were rebased. Seed 7013832 of the same sweep fails from `23b87cf` to `bbeef8d`, though with another violation. So the sweep probably ran on a tree near those
that was rebased before it was committed.

**What its set-up shows.** A seed's set-up survives a change of build: here five validators, one join, no leaver, no Byzantine validator, and any one disk may be lost. Without a leaver, the halt of
[a former member's last blocks](../decisions/whole-node-simulation.md#aiming-at-the-rare-halts) is an unlikely cause. On `9d67f9c`, I kept that set-up and seeded the faults anew. Two of 1,431 runs halted for good, with the seed's violation.

Both traces have one cause. The newcomer had stake but no safety record, and was down through its first epoch. Validator 3 then lost its disk. Neither could sign until the chain advanced, and the other four were no quorum.
In neither had the newcomer voted, so I cannot show that the original run had this cause.

**Fix.** For that cause, `227d0c1`: a newcomer has [no stake without a record](../decisions/restart-rule.md#no-stake-without-a-record).

**Tests and runs.** `Epochs.ChainSurvivesALostDiskWhileANewcomerIsDown` is that sequence. `Epochs/Join.SurvivesAPowerLossAndAFailedPeer` loses a disk at several times after a join. Of 800 seeds from 9600000 on, none halted.
So few seeds cannot rule out a rate of 5 in 100,000.

**Cost.** None.

**A second cause.** A later sweep found [O10](o10-new-stakes-stop-verification.md), a permanent halt when a newcomer that has voted gets its stake. It is fixed too.

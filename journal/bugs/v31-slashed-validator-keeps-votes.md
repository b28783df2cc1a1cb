# V31: a slashed validator's open votes still counted

**Found by** a model that read the code, and reproduced on real programs. It could cast no new vote, but its old ones could complete a quorum until its epoch ended.

**Cause.** Votes were removed only when their voter left the set.

**Fix.** In version 3, slashing removes them. Its prices and attestations count until the boundary, like its consensus votes: stakes change only there, under a third of stake can falsify neither, and leaving them out could stop prices while blocks go on.

**Tests.** `VoidVoteTest.SlashingRemovesTheOffendersVotes`, whose version 2 case shows the old rule.

**Cost.** None.

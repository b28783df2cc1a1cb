# V32: admission votes outlasted their candidate

**Found by** a model that read the code, and reproduced on real programs. After `stake leave` they stayed open, and so would count for a later join with another bond and other keys.

**Cause.** The proposal names only the operator key.

**Fix.** In version 3, leaving closes the proposal. A candidate that stays can still change its descriptor and bond, as a member can.

**Tests.** `VoidVoteTest.ACandidateThatLeavesLosesItsAdmissionVotes`, whose version 2 case shows the old rule.

**Cost.** None.

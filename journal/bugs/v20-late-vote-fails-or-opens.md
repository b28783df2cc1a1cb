# V20: some late votes failed, or opened another proposal

**Found by** an independent tester (a model). A late `admit` or `settle` exited with 1, and a late `resume` stayed open as a vote to end a delisting.

**Cause.** The proposal was validated before V2's test for a late vote. One proposal ends both a pause and a delisting.

**Fix.** In version 3, a vote for an admission, settlement or version that is in force is late. When a pause ends while a closure waits, the members that did not vote are listed, and their next `resume` within 72,000 blocks is late.

**Tests.** `GovernanceTest.ALateVoteForAFinalChangeSucceeds` and `ALateVoteToEndAPauseIsNoVoteToEndADelisting` fail without the fix. The tester's script passes.

**Cost.** A listed member that means to end the delisting votes twice. The quorum that ended the pause is not affected.

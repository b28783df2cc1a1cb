# T15: the test of A5 sampled a state that lasts one second

**Found by** running the process tests with random pauses of each node. "known issue A5" in `failover.test.js` did not see both processes vote.

**Cause.** The test meant to read `is_voting` of both processes after 5 s of a split, and waited for a block age of 5 s. That age had accrued while the old process was paused, so the wait
ended at once. A trace of the status showed why it passed: both processes report `is_voting` for 1 s after the split, and then `false`, because they are cut off. That status does not say whether
consensus signs, and the paused majority proposed nothing. So the test failed on any delay of 1 s, and never observed a vote.

**Fix.** `Standby.KnownIssueA5AProcessThatKeepsOnlyAMinorityOfPeersStillVotes` replaces it. On a simulated clock, 5 s into the split, it counts the rounds in which both processes broadcast a signed vote.

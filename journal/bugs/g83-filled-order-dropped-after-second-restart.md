# G83: an acknowledged order that filled was reported dropped

**Found by** an independent tester (a model). The gateway was killed just after it had learned that updates were pruned, with the order still pending.

**Cause.** The journal had the gap and later updates, but not yet the order's unknown outcome. The next run resumed the action above the gap, and its client, which saw no gap, took that as the proof of a drop.

**Fix.** The store keeps the last gap's height and the last action before it. A drop of an action that could have executed in that gap counts as an unknown outcome, which the used ids and the statement then resolve.

**Test.** `OutageTest.ARestartRemembersThatAPendingActionMayHaveExecutedInAGap` checks the store. Only the tester's case kills a gateway in that window.

**Cost.** None.

# G90: orders that another client ended stay in the gateway's lists for a few blocks

**Found by** a developer (a model), while fixing G76. **Open.**

**Cause.** In a busy block, the events of thousands of cancels are deferred to later blocks. The gateway empties its lists at once after its own cancel-all, but learns of another client's, of a dead-man switch and of a liquidation only from those events.

**Test.** `OrderIdentityTest.KnownIssueG90` is expected to fail.

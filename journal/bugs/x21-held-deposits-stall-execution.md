# X21: many deposits to one unregistered account stalled execution

**Found by** an independent tester (a model). 50,000 deposits of one micro-USD delayed every validator's results by 2.3 s, and 100,000 by up to 17 s.

**Cause.** Each deposit summed the account's whole list of held deposits. So did each block with an action of that account.

**Fix.** `AccountTable` keeps each list's sum and maximum. No result or encoding changes, so this applies to every protocol version.

**Test.** `AccountTable.ReadsOfHeldDepositsDoNotDependOnTheirNumber`. Without the fix it was stopped after 20 s. The tester's script passes.

**Cost.** One more map entry per unregistered account with a deposit. The list itself stays unbounded.

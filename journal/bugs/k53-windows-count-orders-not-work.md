# K53: one taker's large orders get other traders refused (open)

**Found by** an independent tester (a model).

**How it shows.** A taker sent 20 orders a second, each with 9,216 fills. On four busy cores, a bystander's 10 orders a second were refused. On idle cores they were only delayed, to 0.7-0.9 s.

**Cause.** Flow control's windows and fair shares count orders, not the work that they cause. So the taker looks only twice as busy as the bystander, and a lane under pressure refuses its own traders for work that another lane admitted.
It waits for the redesign of flow control, and no fix was tried.

**Test.** `KnownLimitsTest.KnownIssueK53OneTakersCostlyOrdersDelayABystander`, which is expected to fail. Each of the taker's orders takes 100 ms of virtual time to execute, and has no real fills.
On two seeds, 27 and 21 of the bystander's 50 orders were refused, and 13 more took over 1 s. With 1 ms, all were saved in time.

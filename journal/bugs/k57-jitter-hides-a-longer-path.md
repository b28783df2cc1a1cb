# K57: a longer path with jitter causes lasting refusals (open)

**Found by** an independent tester (a model).

**How it shows.** One of four validators is 300 ms away, with up to 30 ms of jitter each way, and a near one dies. Up to half of 3,000 orders/s are then refused without end.

**Cause.** Under pressure, `Controller::update_path_round_trip` accepts a longer round trip as the path's only if it stays level within 5 ms. With more jitter it counts as a queue, so the pressure never ends.
It waits for the redesign of flow control, and no fix was tried.

**Test.** `KnownLimitsTest.KnownIssueK57ALongerPathWithJitterCausesRefusals`, which is expected to fail. With up to 60 ms of jitter, eight seeds refused 3,751 to 5,049 of the 6,000 orders from 5 to 7 s after the fault. Without jitter, the first seed refused none.

A first version had the tester's 30 ms, with which three seeds of three showed the bug. Since the fix of K49, three of six do, so the test has more jitter.

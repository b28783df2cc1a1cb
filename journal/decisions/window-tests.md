# The successors of the limiters' tests

[One window](one-window.md) replaced three limiters, and several successors of their tests were looser. An independent tester (a model) compared each pair, made the successor as strict, and fixed what then failed.
All are in `flow/controller_test.cpp`.

| Deleted test | The first successor | Now | What failed, and the fix |
|---|---|---|---|
| `UnfinalizedOrdersOfAllLanes...`, `UnfinalizedOrdersTest`, `DuringAPartition...` | One lane holds 0.5 to 2.5 s of its rate | The deleted tests, with their numbers | The bounds were gone. Without the first, 21 hosts once [fell to a block a second](flow-control.md). The second comes from [a recovery of 42 s](partitions.md). `BacklogBounds` has both |
| `VerificationBacklogRefusesByPriority`, `QuietLaneKeepsHalf...` | Only the order of the limits | The deleted tests, with their numbers, on a lane that has proven a rate | Accounts below their share could overdraw the bound. It is in `BacklogBounds` too |
| `AnOverdraftEndsWhen...` | Within 2 s | At once | An overdraft now ends when no order waits |
| `ADrainOfEmptyLinksKeeps...` | The rate returns after a fixed 60 ms | It returns with finality | Nothing |
| `SlowLinkLimiter.LastsWhile...` | The link's queue is below 3 s, after 20 s | No block is older than 3 s, after 10 s | With distant leaders, no block came for 117 s. A lane now also drains while no block comes, and a blocked one has no least rate |
| `SlowLinkLimiter.BoundsTheBacklog...` | Half a second, at ten times the rate | Below 500 orders, and no refusal 20 ms after the link recovers | A silent link no longer gets 128 orders on top of its timely ones |
| `SlowLinkLimiter.EndsAfter...`, `RefusesNothingSoon...` | The same times | It also requires the pressure | Nothing |
| `SlowLinkLimiter.EndsAlthough...` | None of its own | `PressureEndsAlthoughOrdinaryDelaysOfFinalityKeepDraining` | Nothing here. [K38](../bugs/k37-k38-faults-prolong-pressure.md) was a case of it on whole validators |

Two tests cannot return word for word. Each asserts that the configured rate of the links outweighs a measured one, which `SlowLinks.KeepTheirCapacity...` forbids. Their successors check their aims.

| Deleted test | It required | Successor |
|---|---|---|
| `AQueueFarBelowTheLinksBound...` | An overloaded link is named `consensus` if it was configured as faster | `AnOverloadOfALaterStageIsNotTakenForTheLinks...`: late acknowledgements never name the network |
| `DrainingTheLinksLeavesALaneItsUnrelayedRate` | A drain admits 750 orders a second to a link that carries 400 | `ADrainRefusesNothingOnAQuietLane`: it admits 750 if the link has carried 2,500 |

# B9: 4,096 uncredited deposits hid the theft of later ones

**Found by** an independent tester (a model), by reading.

**Cause.** A bridge asked only for the first page of statuses after its credited prefix. A thief who censors one deposit, and makes a page of small ones, could redirect every later deposit.

**Fix.** While its validator is current, a bridge asks for every page. It takes the inflow from the first reply, so a deposit that is credited between two replies is not counted twice. A burst of 7,812 deposits was credited once each.

**Tests.** `WatcherTest.APageOfUncreditedDepositsHidesNoLaterOne`.

# K50: a paused validator understated its block's age

**Found by** an independent tester (a model).

**How it showed.** A validator that was paused for 400 ms at a time said `live` and 372 ms for a block of 1,173 ms.

**Cause.** The core posted an age, and the ingress dated it when it ran that task. The core had the same mistake: it computed the age, and read the clock again for its timestamp.

**Fix.** `ChainStatus` carries the instant before which the block was not final, so no delay can change it. The core reads the clock once for the age and its timestamp.

**Test.** `IngressTest.TheAgeIncludesTheTimeThatAStatusWaitedForTheIngress`.

# O7: the slow-link limit never ended with validators in two regions

**Found by** an independent tester (a model). With 2 ms within two pairs of validators and 100 ms between them, 3 s of low bandwidth left 86 and 178 of 800 orders/s saved half a minute
later. Release 0.4.0 saved 776, so K18's fix caused it, and O6's fix missed it.

**Cause,** from the code and not from a trace. The limiter allows for the least delivery time that it has seen. With unequal delays, ordinary deliveries and block gaps exceed that, so it drains again and again.

**Fix.** A limit lasts 20 s at most. Only a new stall of blocks starts another. A better estimate of the path's delay was not tried, since the last one had just failed.

**Test.** `SlowLinkLimiter.EndsAlthoughOrdinaryDelaysKeepItDraining`, which fails without the fix.

**Cost.** On such paths, orders can still be refused for 20 s after a short fault. While links stay slow, K18's stop of blocks can recur every 20 s.

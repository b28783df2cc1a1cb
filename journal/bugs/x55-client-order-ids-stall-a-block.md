# X55: recommended client order ids stall a block (open)

**Found by** an independent tester (a model), on release 0.5.0. A second reader (a model) reproduced it on protocol version 4.

**How it shows.** 50 makers take their ids in turn from one ascending counter. After about 416,000 orders, one block takes 1.5 s. Timestamps as ids make execution 2 to 14 times slower.

**Cause, by reading.** `start_id_series` infers the steps of interleaved counters outside any budget.

**Test.** None, since only time differs and the work is not counted. No fix has been tried.

# O12: clients stay with a validator whose disk has stalled (open)

**Found by** an independent tester (a model), on release 0.5.0. It has not been measured again since.

**How it shows.** The trader waits 1.6 to 1.9 s and loses orders. With a dead validator it waits 70 ms and loses none.

**Cause, by reading.** Both SDKs stay with a validator while its promises arrive.

**Test.** None. No fix has been tried.

# C93: repeated synchronize calls starved each other

**Found by** an independent tester (a model).

**How it showed.** At 200 calls a second on a live chain, every call timed out.

**Cause.** Each call started the search again, and a search needs a block from after its start.

**Fix.** A search runs to its end, and the next one serves all calls that came during it.

**Test.** `Synchronization.FrequentCallsDoNotStarveEachOther`.

**Cost.** A call waits for up to two searches.

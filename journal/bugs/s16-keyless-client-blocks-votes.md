# S16: a client with no key blocked votes, status and statements

**Found by** an independent tester (a model).

**How it showed.** 400 connections with range requests got every other request the status 503. Empty bodies on `POST /v1/records` kept an operator from voting to pause a market.

**Cause.** All hosts shared one queue of 256 requests, and one count of 8 records per block, which refused records used up too.

**Fix.** A host may hold as many slots of the queue as are still free. Records are counted by host, and only accepted ones count towards the block's total, which is now 32.

**Test.** `HostShares.AHostThatTakesAllItCanLeavesSlotsForOthers`, and "S16" in `tests/operator.test.js`.

**Cost.** One host, such as a reverse proxy, has 128 waiting requests instead of 256. Nine hosts together can still fill the queue.

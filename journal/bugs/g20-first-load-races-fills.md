# G20: Fills during a new journal's first read had no order

**Found by.** An independent tester (a model).

**Symptom.** `userTrades` named orders that `allOrders` lacked, and an open stream missed their events.

**Cause.** Updates were applied before the snapshot that introduces their orders.

**Fix.** A journal's history starts at its first snapshot, and the user stream opens after it.

**Test.** `tests/gateway/gateway_journal.test.js`, "every trade has its order, although orders fill while a new journal reads
the account". It fails on release 0.4.0 and passes with the fix. The tester's script finds no trade without its order. It still
reports a trade without an event, since it assumes that its stream opened before the first trade; that stream had no
`ACCOUNT_UPDATE` for the trade either.

**Cost.** None.

**That report.** The stream is refused until the snapshot, and the script retries every 50 ms. In 8 timed starts, the two trades
without an event executed 57 ms before the handshake began, and a stream does not replay. Reading that code found
[G34](g34-stream-handshake-loses-events.md).

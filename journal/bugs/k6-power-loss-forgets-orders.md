# K6: A power loss forgot acknowledged orders

**Found by.** A model, reading the code and the documents' limits.

**Symptom.** Their `orderId` answered -1007, and one still in flight -2013.

**Cause.** Replies did not wait for the sync, and a restart did not wait for orders in flight.

**Fix.** A sync starts as an order leaves, and replies, lists and events wait for it. After an unclean stop, the gateway
denies an order only 40 blocks after it has synchronized.

**Test.** `tests/gateway/gateway_journal.test.js`, the last two tests. Both fail on release 0.4.0 and pass with the fix. The
tester's script passes.

**Cost.** An acknowledgement takes the longer of the pre-confirmation and a sync.
Three alternating runs of 300 orders on a loaded machine could not resolve the cost: medians of 13-24 ms before and 5-14 ms
after. A disk that stalls for the request
timeout gives -1007.

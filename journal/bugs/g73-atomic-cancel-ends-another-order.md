# G73: an atomic batch cancelled an order that it did not name

**Found by** an independent tester (a model). It named a rejected attempt by `orderId`, and the retry with the same client order id was cancelled.

**Cause.** An atomic batch sends the cancels of ended orders too, and the chain knows only the id that both attempts share. The cancel of a forced order would have had the id 0.

**Fix.** Every cancel and modify of an ended order needs `OrderStore::is_owner_of_chain_id`. Otherwise the batch gets -2011, and nothing is sent. Its orders would have failed with that cancel anyway.

**Test.** "G73" in `tests/gateway/gateway_requests.test.js`, and `OrderIdentityTest.OnlyTheLatestAttemptOwnsAChainId`.

**Cost.** None.

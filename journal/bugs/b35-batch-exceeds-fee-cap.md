# B35: a batch above geth's fee cap stopped all payments

**Found by** an independent tester (a model). At 100 gwei, a batch of 100 exceeded 1 ETH, and was sent unchanged forever.

**Cause.** The batch had a fixed size.

**Fix.** A failed batch halves the size, and an included one doubles it. That also covers a node's gas cap and a small balance.

**Tests.** `bridge_provider.test.js`, "pay in smaller batches under a node's fee cap".

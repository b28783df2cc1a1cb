# B27: `contract deposit` said that nothing was deposited when it was

**Found by** an independent tester (a model). A provider passed the transaction to two nodes and returned the second one's "already known". The command exited with 1, and 500 USD were credited.

**Cause.** Any JSON-RPC error counted as proof that the transaction would never be included.

**Fix.** Once signed bytes have left the process, only a receipt settles them. The gas balance is checked before, so that the common refusal still gives exit code 1 at once. The error's text only affects timing.

**Cost.** A transaction that the node keeps refusing ends with exit code 3 after 300 s, where it ended with 1 at once.

**Tests.** `TransactionSenderTest.OnlyAReceiptSettlesACallThatWasSent`, which replaces `OnlyARefusalOrAReceiptSettlesACall`: that one required the bug. `bridge_provider.test.js`, 'take "already known" for no refusal'.

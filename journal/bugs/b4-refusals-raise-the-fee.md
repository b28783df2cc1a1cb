# B4: refused transactions raised the tip to the maximum

**Found by** an independent tester (a model). A proxy refused `eth_sendRawTransaction` for 40 s, and the tip rose from 1 to 500 gwei. At that price a batch of 100 withdrawals costs 4.5 ETH, and bridges that had run out of gas could not send a lock after getting 0.01 ETH each.

**Cause.** Every attempt outbid the last by a quarter, each second, whether or not the node had accepted it.

**Fix.** An attempt outbids only the last accepted transaction. A refusal raises the fees only if the node holds a transaction with that nonce which this process has not seen accepted. Matching the error's text was rejected: it differs between nodes.

**Tests.** `TransactionSenderTest.ARefusalRaisesTheFeesOnlyToOutbidATransactionOfAnEarlierProcess`.

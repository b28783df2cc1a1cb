# B8: `contract deposit` exited with 1 although it had deposited

**Found by** an independent tester (a model). A proxy dropped the reply to `eth_sendRawTransaction`. A retry would have deposited twice.

**Cause.** The sender took every failure for a refusal.

**Fix.** Only a JSON-RPC error is a refusal. After any other failure the sender waits for the receipt and resends with the same nonce. If that times out, the command exits with 3.

**Tests.** `TransactionSenderTest.OnlyARefusalOrAReceiptSettlesACall`.

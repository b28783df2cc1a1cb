# B23: a transaction at the fee limit blocked the lock

**Found by** an independent tester (a model). Each bridge's checkpoint offered `max_fee_gwei` with a low tip and stuck. No lock could replace it, and a forged checkpoint was paid.

**Cause.** A replacement needs both fees a tenth higher, and the lock had the same limit.

**Fix.** A lock or hold has four times the limit, doubles its tip, and has a reserve of gas. An ordinary transaction starts at most halfway to its limit. [The decision](../decisions/bridge-trusts-no-single-reply.md) compares a second key.

**Cost.** At the default, a lock of 200,000 gas that is stuck for eleven resend intervals can cost 0.4 ETH.

**Tests.** `TransactionFees.*`; `TransactionSenderTest.OnlyAnUrgentCallSpendsTheReserve`; `bridge_provider.test.js`, "lock although their transactions are stuck at the fee limit".

# G9: A generated client order id was lost with its record

**Found by.** An independent tester (a model).

**Symptom.** `order_N` got -2013 after a power loss, and a resend executed twice.

**Cause.** Its chain id was N, but lookups used the name's hash.

**Fix.** A generated name is random and is hashed like any other. Lookups also understand the `order_N` names of earlier
releases.

**Test.** `tests/gateway/gateway_journal.test.js`, "a generated client order id finds its order after the record is lost". It
fails on release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** An unnamed order's `orderId` differs from its `chainOrderId`, so another gateway of the account finds it only by
the latter.

# G5: -4116 for an order that was never accepted

**Found by.** An independent tester (a model).

**Symptom.** After a long outage, a stop-loss that never reached a validator could not be sent again.

**Cause.** `refuse_duplicate` took the status `unknown` for accepted.

**Fix.** The reload looks the id up among those that the chain remembers. If it is absent and the chain would remember it,
the order is dropped. If the chain may have forgotten it, a resend gets -1007.

**Test.** `tests/gateway/gateway_outage.test.js`, "an order that expired unseen in the outage is dropped". It fails on
release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** One read of the account.

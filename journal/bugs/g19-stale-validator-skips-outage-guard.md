# G19: A cut-off validator made the gateway skip its outage guard

**Found by.** An independent tester (a model).

**Symptom.** After a power loss and a long outage, a retry executed twice.

**Cause.** One login without a gap marked the lost orders as resolved, even at a stalled validator.

**Fix.** They are resolved only 40 blocks after the gateway has synchronized with a live chain. Until it has synchronized, it
sends no order.

**Test.** `tests/gateway/gateway_journal.test.js`, "a gateway that has seen no new block since its start neither confirms nor
denies an order". It fails on release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** A gateway that starts in a halt after an unclean stop sends cancels, but no reduce-only orders.

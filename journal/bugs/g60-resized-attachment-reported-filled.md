# G60: an attached order that grew in an outage was reported as filled

**Found by** an independent tester (a model), with the first test of an outage with attached orders.

**How it showed.** The gateway last saw a take-profit of 0.004. In an outage that lost its updates, the order grew to 0.007, filled 0.004 and was cancelled.
The gateway answered `FILLED` with an `origQty` of 0.004, so a bot would take the entry's position for closed.

**Cause.** Recovery compared the fills with the last known size. That was right while only resting orders could change their size.

**Fix.** The comparison requires a size that is known. The order is `FILLED` if its last fill completed it, and otherwise `UNKNOWN` with its true fills.

**Test.** `tests/gateway/gateway_order_types_outage.test.js`.

# G74: a modify was sent in a halt, and executed after it

**Found by** an independent tester (a model). It raised an order from 0.010 to 0.500.

**Cause.** The check listed what to refuse, new orders, and so passed modifies and changes of settings.

**Fix.** It now lists what to send: `lowers_risk`.

**Test.** "G74" in `tests/gateway/gateway_requests.test.js`.

**Cost.** A modify that lowers a size is refused in a halt too. A cancel is not.

# X37: orders filled after their dead-man switch

**Found by** an independent reader (a model), as the 18th of the [contradictions](../decisions/contradictions.md). The promise says that no order fills after its switch, yet a stop
fired and filled after it.

**Cause.** The switch cancelled only resting orders, and afterwards refused only orders that could rest. So a market, `ioc`, `fok` or trigger order in flight passed it too.
While an expired switch waited behind 4,096 others, a new order or an amendment could trade, and a late renewal saved every order.

**Fix.** From version 3 the switch cancels trigger orders too, and refuses every order for 40 blocks. A switch that waits has the same effect: its trigger orders are cancelled
instead of firing, and a renewal cancels its orders first.

The gateway needed no change. `allOpenOrders` ends all that `openOrders` lists, fired stops included, and `algoOpenOrders` all that `openAlgoOrders` lists.

**Tests.** `Version/DeadManSwitch.*` runs four scenarios, each of which fills under version 2. The property test's model, the auditor and the clients' fault test
have the rule. `tests/gateway/gateway_bulk_cancels.test.js` covers the gateway's three requests.

**Cost.** A trader whose connection fails loses the stop-losses in the switch's scope. For 2 s after it fires, even a closing order needs the switch to be set again.

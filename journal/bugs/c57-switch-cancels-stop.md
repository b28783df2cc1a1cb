# C57: the example maker's dead-man switch cancelled a stop-loss after the program had exited

**Found by** an independent tester (a model), on real programs.

**How it showed.** After Ctrl-C the maker held a position. The trader placed a stop-loss, and 5 s later the switch cancelled it.

**Cause.** The switch had no scope, and the example never disarmed it.

**Fix.** A switch spares [protective orders](../decisions/protective-orders.md) unless its scope is `all`. Both SDKs, `tuvalo order cancel-after` and the gateway's `countdownCancelAll` take the scope, and switches of version 3 get the default. The example disarms its switch once its last cancel-all is saved.

**Tests.** `ProtectiveOrder.ASwitchSparesThemByDefault` and `DeadManSwitch.WithTheDefaultScope…` fail on the old rule. `MigratedExchange` covers a stored switch, `tests/gateway/gateway_protective_orders.test.js` each client, and `tests/packaging/packaging.test.js` the example's exit.

# C72: a light client stayed with an ingress that voided some of its promises

**Found by** a developer (a model), from a [simulator test](../decisions/block-costs.md) in which a trader had 344 actions dropped and 216 saved.

**Cause.** The client left only after 500 ms in which every order was dropped. One saved order ended that streak. An ingress can promise for its own round and then fail it, or lose a batch, for any share of the orders.

**Fix.** In both SDKs each dropped order adds 20 to a debt, each saved one takes 1, and the streak ends when the debt is paid. So the client leaves an ingress that loses more than about one order in 20.

The drops of one fault of the chain can be reported a second apart, since some wait for a heartbeat. With a debt, that would move every light client that had two drops. So only an order that was sent after the streak's first drop prolongs it.
A client whose every order is lost therefore leaves up to a second later than before.

**Tests.** `FaultyValidatorTest.ALightClientLeavesAValidatorThatVoidsSomeOfItsPromises` and `RareDropsCauseNoMove`, `ConnectionMonitorTest.OnlyAnOrderThatFollowsTheFirstDropProlongsItsStreak`,
and three tests of drops in `sdk/typescript/test/sdk-overload.test.js`. The TypeScript ones use no validator.

# G24: A modify ignored options

**Found by.** An independent tester (a model).

**Symptom.** With `timeInForce=GTX` and a crossing price it filled as a taker.

**Cause.** `submit_modify` checked only three parameters.

**Fix.** It refuses the unsupported options of a new order, and any other term that differs.

**Test.** `tests/gateway/gateway_answers.test.js`, "a modify refuses the options that it cannot apply". It fails on release
0.4.0 and passes with the fix. The tester's script passes.

**Cost.** Such requests get an error.

A later tester found `maxSlippageBps` and a different `newClientOrderId` still ignored, and they are refused too.

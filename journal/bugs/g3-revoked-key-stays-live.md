# G3: A gateway with a revoked key stayed live

**Found by.** An independent tester (a model).

**Symptom.** Its orders froze and its stream was silent.

**Cause.** Only actions and balance reads looked at the lost login.

**Fix.** Every read of the account gets -2015, the user stream closes and refuses subscriptions, and the state is
`unauthorized`.

**Test.** `tests/gateway/gateway_answers.test.js`, "a gateway with a revoked key says so everywhere". It fails on release
0.4.0 and passes with the fix. The tester's script passes.

**Cost.** The status has two more states.

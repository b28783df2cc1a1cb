# G18: A transfer of margin had no `ACCOUNT_UPDATE`

**Found by.** An independent tester (a model).

**Symptom.** It was published as a change of leverage.

**Cause.** The chain has one event for both.

**Fix.** With an isolated position and an unchanged leverage, the event is an `ACCOUNT_UPDATE` with the cause
`MARGIN_TRANSFER`.

**Test.** `tests/gateway/gateway_answers.test.js`, "an ACCOUNT_UPDATE has the mark of its fill, and follows a transfer of
margin". On release 0.4.0 it fails earlier, at G17. The tester's script passes.

**Cost.** None.

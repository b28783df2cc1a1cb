# G17: `ACCOUNT_UPDATE` used an old mark

**Found by.** An independent tester (a model).

**Symptom.** It gave a profit of 0 for -300.

**Cause.** The mark came from a poll up to 500 ms old.

**Fix.** An event with a position takes its mark from a read of the account that starts after the fill. If that read fails,
`up` is absent.

**Test.** `tests/gateway/gateway_answers.test.js`, "an ACCOUNT_UPDATE has the mark of its fill". It fails on release 0.4.0
and passes with the fix. The tester's script passes.

**Cost.** One shared read per block with fills while a stream is open. The event follows the fill's `ORDER_TRADE_UPDATE`.

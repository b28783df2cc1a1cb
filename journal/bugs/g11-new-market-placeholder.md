# G11: A fill in a new market had 10,000 times its value

**Found by.** An independent tester (a model).

**Symptom.** It arrived before the next poll of the markets.

**Cause.** `get_market` returned a placeholder, whose unit was stored.

**Fix.** An update that names an unknown market is held, with every later event, until the markets are read. Account reads
wait likewise. Values that release 0.4.0 stored are not corrected.

**Test.** `tests/gateway/gateway_answers.test.js`, "a fill in a market that the gateway has not read yet has its true value".
It fails on release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** One read of the markets in that case.

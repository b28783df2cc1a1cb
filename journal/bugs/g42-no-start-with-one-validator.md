# G42: A gateway with at most a third of stake reachable did not start

**Found by.** An independent tester (a model).

**Symptom.** Restarted with one of four validators left, it answered 503 even for its status, so it reported no halt.

**Cause.** It logged in only after a read of the markets, which since C39 needs more than a third of stake.

**Fix.** After a failed read it starts from the names and units of the genesis, reports its status and sends cancels. Market data
gets -1001 until a read succeeds, because the states and fees of the genesis may be false. The tester's script waits for
`exchangeInfo`, and so still reports the bug.

**Test.** `tests/gateway/gateway_confirmation.test.js`, which fails without the fix.

**Cost.** Until then, the symbol of a market that was listed after the genesis is unknown.

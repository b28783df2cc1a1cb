# G37: A gateway that reconnected in a halt showed a filled order as open

**Found by.** An independent tester (a model).

**Cause.** In the state `stalled`, having a validator counted as being current, before the missed updates were fetched.

**Fix.** It counts only once no update is being fetched.

**Test.** `tests/gateway/gateway_outage.test.js`, "a gateway that reconnects in a halt does not answer from before its outage".
It fails with the fix taken out.

**Cost.** After a long outage, reads get -1001 until blocks resume.

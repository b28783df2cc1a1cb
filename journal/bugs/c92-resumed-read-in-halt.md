# C92: a resumed client could not read in a halt

**Found by** an independent tester (a model).

**How it showed.** A client with `resumeAfter` timed out where a new one read its account.

**Cause.** Both SDKs required a heartbeat at or above that height. An idle account's is up to 0.9 s older, and a halt brings no new one.

**Fix.** That height is a minimum only outside a stall, like the height of the connection. In a stall, the read needs a validator that has reached it, and a heartbeat of the latest update that this validator names.

**Test.** `HeartbeatTest.AResumedClientReadsInAHalt`, and "C92" in `sdk-reads.test.js`.

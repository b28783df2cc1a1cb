# C95 (partly open): a read was older than the one before

**Found by** an independent tester (a model).

**How it showed.** An account that was read after the markets stated a height up to 17 blocks lower, and was valued at older marks.

**Cause.** An account's read returns its newest heartbeat, and only earlier reads of that account set a minimum.

**Fix.** Outside a stall, both SDKs wait for a heartbeat at or above the last read of the markets.

**Open.** A C++ client with several accounts can still read one account at a lower height than another before it. Each has its latest update. The same wait would delay nearly every read of a gateway with many accounts by 0.45 s.

**Test.** `HeartbeatTest.AReadIsNoOlderThanAnEarlierReadOfTheMarkets`, and "C95" in `sdk-reads.test.js`. `HeartbeatTest.KnownIssueC95AReadCanBeOlderThanAnEarlierReadOfAnotherAccount` shows the rest.

**Cost.** The first read of an account after one of the markets waits 0.45 s on average, and at most 1 s. A subscription to the markets causes no wait.

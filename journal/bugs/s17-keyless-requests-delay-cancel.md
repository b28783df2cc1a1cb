# S17: requests without a key delayed a signed cancel by 20 s

**Found by** an independent tester (a model). A local program sent 1.6 million over WebSockets.

**Cause.** With `key_file`, such requests joined the only account's queue, which has no limit.

**Fix.** They use the public lane, with its limit and its own time slices, as with `accounts_directory`.

**Test.** "S17" in `tests/gateway/gateway_requests.test.js`.

**Cost.** More than 1,000 unanswered requests without a key get -1003.

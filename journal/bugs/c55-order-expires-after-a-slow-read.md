# C55: a cancel expired after a large read on a slow link

**Found by** an independent tester (a model).

**How it showed.** With 9,000 open orders, `order cancel` was dropped in 5 of 10 runs at 1 Mbit/s, in 2 of 10 at 2 Mbit/s, and never without a limit. The error was true. In release 0.4.0 the read itself failed.

**Cause.** Results wait behind the snapshot, so the newest verified height is seconds old when the command signs, and an expiry is at most 40 blocks above it.

**Fix.** If a read's reply was still arriving after 500 ms, the C++ SDK delivers it only once a new status request has its answer, or after 5 s. Later reads
wait behind it, so their order is kept. Delaying the signature instead was not possible: `Client::submit` returns the order's id, which covers the expiry.

**Test.** `SlowLinkTest.AnOrderThatFollowsASlowReadExecutes`. The tester's throttled link was not tried again.

**Cost.** One round trip after such a read. An order that the C++ SDK signs while the reply is still arriving can still expire, and is reported as dropped.

**The TypeScript SDK** gives an action its id later, so it delays the signature: nothing is signed while a status request is, or the last one was, over 1 s late. That alone would
let a validator stop a trader by answering late, so one that stays late for 1 s without a transfer is left. `sdk-stale-head.test.js` tests both.

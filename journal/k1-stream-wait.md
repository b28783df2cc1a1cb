# K1: an order was dropped although its leader kept the promise

**Found by** the simulator (seeds 8300775, 8300809 and 8301135 of release 0.4.0), and on real processes by an independent tester (a model).

**Cause.** A later action of the same client reached a block first, waited three blocks, and skipped the gap. The promised block came after that. A promise can lie further ahead than
three blocks, and can be signed at any time before the order expires.

**Fix, in protocol version 3.** An action waits until its own expiry height. The SDKs give it an expiry height no lower than that of the actions that it awaits, and leave its expiry time as requested.
So a gap is skipped only once its action cannot execute anyway, or once the client has given it up after a refusal. Both SDKs report late promises again.

| Rejected by argument | Why |
|---|---|
| A longer fixed wait | A leader cannot tell when an order was signed, so only 40 blocks is safe |
| The leader checks the stream's state before it promises | It would promise nothing while execution lags, as in a cascade |
| Later actions name the refused ranges | It removes most of the cost below, but changes the action's format and both SDKs |

**Cost.** An action behind a refused one waits until the client's next action releases it, or else until its expiry. In the simulator at twice the capacity, the slowest order was final after
0.55-0.65 s in place of 0.32-0.47 s. The number of orders saved did not change (41,600 in 2 s, limited by execution). Named cancels never wait. Fewer orders *finish* in a period that starts soon after
the overload does, because it sees the admissions of the first drain: 35,900 in place of 38,400. So the overload test runs unchanged on version 2, and with a period 350 ms later on version 3.

**Still open.** The table of waiting actions holds 131,072. Past that it skips gaps, and can skip a promised order. Refusing the newcomers instead would break their promises, and an unbounded table is
unbounded state. `StreamTable.KnownIssueK1AFullTableSkipsAnActionThatIsStillAwaited` shows it. A program that signs its own actions, and gives a later one the earlier expiry, asks for two things that cannot both hold.

**Tests.** `StreamsTest.AGapStaysOpenUntilItsActionExpires`, whose counterpart `Version2StreamsTest.AGapIsSkippedAfterThreeBlocks...` shows the old rule;
`ClientStreamTest.ALatePromiseIsReportedAndKept` and `AShortExpiryDoesNotEndTheWaitForAPredecessor`; three in `sdk-overload.test.js`. The tester's script passes: 0 of 5.

# K43: orders expired while one block executed

**Found by** the project's own measurements: a cascade at 150,000 orders/s on a saturated machine [dropped 26 to 1,975 orders](../decisions/block-costs.md#all-changes-together).

**Cause.** An expiry is judged by the height of consensus, and a client knows only the newest result. It adds the blocks that it cannot have seen, from the time since that result. But a status with the same height reset that time,
on the assumption that the chain had halted. While one heavy block executes, consensus goes on and the statuses keep coming, so each new order had a block less to live. The ingress refused those with under two blocks
as `expired`, and admitted those with two or three, which missed their block. No leader promised them, so none was pre-confirmed.

The [window](../decisions/one-window.md) absorbs a second of execution, where the earlier limiter had refused those orders as `overloaded`.

**Wrong guess.** We expected admitted orders to wait in a backlog that was longer than their expiry. A backlog of execution costs an order nothing once a block has it.

**Trace.** Four validators on six busy cores, with 40,000 traders and a cascade at 40,000 orders/s, dropped 65 orders. Ten runs at other rates dropped one more. None was pre-confirmed. Of 13 sampled, 9 had expired in their client before it signed them, and the one bundle
that an ingress had admitted had the expiry 379, at the finalized height 377 and the result 360. The saturated 32-core run itself was not traced.

**Fix.** In both SDKs, statuses reset that time only in the first 200 ms after the result's arrival. So a stall of execution costs an order at most four of its ten blocks. A validator stops voting 30 blocks ahead of its execution, and an expiry can be 40 ahead.

| Option | Why not |
|---|---|
| No status resets the time | It also fixes the test. It changes expiries in every short gap, and so the runs of the [link tests](t7-link-tests.md), of which two then failed. One had clients leave the direct path after 100 ms, and passed on 12 other seeds. The other refused 756 orders and was not traced. That is why the 200 ms were chosen |
| That, and a client stays direct while leaders answer its other orders | The first of those tests passes, but a client that skips its ingress got 4,530 orders saved, where its share is 3,600 |
| The ingress requires more blocks to live | It turns drops into refusals below the capacity |
| A status carries the height of consensus | It changes the wire format, and the client would trust one validator's unproven height |

**Test.** `Overload.SlowBlocksExpireNoOrder`. With one slow block, on three seeds, 630 to 1,115 of 12,180 orders were refused as `expired` before the fix, and 289 to 347 were dropped. Both are now 0 in the test.

**Cost.** An order that is signed in a halt can have up to 40 blocks to live, not 10, so its drop is reported up to 1.5 s later. Its expiry time is unchanged, so it trades no later.

## Still open on a saturated machine

With the fix, three cascades of 1,200,000 orders on 4 validators dropped 18,526, 1,560 and 38,420, and release 0.5.0 in turn with them dropped none. None had been pre-confirmed. The cause was not traced.
That 32-vCPU machine was slow for both builds, and refused 16-35%. On a quicker one, a build before the fix had refused 0.1-2.3% and dropped 26 to 1,975. It had carried 21 validators at 60,000 orders/s with a p99 of 11-20 ms,
and finalized 213,000 to 240,000 of 400,000. The two builds did not run on the same machine, so these runs do not show what the fix gains.

An independent tester (a model) saw 0.2 to 16% dropped on four cores. Its suspected cause is that `ExpiryWindow::check_expiry` admits an order with two blocks to live, whatever waits ahead of it.

`KnownLimitsTest.KnownIssueK43StarvedProcessesDropOrdersThatWereNotRefused` is expected to fail. One run of its faults dropped 460 of 3,232 orders without a refusal. The simulator has no shared processors, so it pauses validators for up to 100 ms,
and delays the clients' links by up to 400 ms. It shows the symptom, and does not prove that real drops have this cause. Without the clients' delay, seven mixes of slow execution, slow checks and pauses refused 48 to 77% of the orders and dropped none.

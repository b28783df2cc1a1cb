# Checking the TypeScript SDK and the gateway under faults

## Problem

The fault audit ran only with the C++ SDK's load. `tests/audit/probe.js` covered the other two interfaces with orders that never trade,
through pauses only. Nothing compared their cancels, modifies, fills or restarts with the chain.

## Options

| Option | Verdict |
|---|---|
| Write the auditor's history format from JavaScript | A gateway's client never sees the signed action, so it cannot fill an `OrderRecord`. The auditor also lacks `AmendOrder`, which is the gateway's modify |
| More kinds of line for `check --answers` | It has no place for the gateway's lists and stream, which is where a bot learns of fills |
| A checker of one account against its updates and its statement | Chosen. It does not recompute matching, which the audit does |

A gateway's cancel or modify has no id on the chain that its client knows. So the workload gives each order at most one of each, and an
event then has one possible cause. Cancel-alls and switches are matched by the range of heights between the send and the reply.

## What it found

| Run | Finding | Fix |
|---|---|---|
| The first | With every validator down, the TypeScript SDK said `connecting` for 120 s, where the gateway said `stalled` | `stalled` after 500 ms without a connection |
| Seed 8, at 400 actions/s | A modify with `ACK` got status 200 and the stage `saved`, and was then refused. Its order had ended between the request and the pre-confirmation. A cancel of a filled order took the same path | Such a request waits for its outcome |

Five seeds at 60 actions/s had missed the second, since the window is one round trip. `gateway_outcomes.test.js` now keeps 16 modifies in flight.

Reading the two SDKs side by side showed one more gap: the TypeScript SDK never left a validator that got orders pre-confirmed and then lost them all.

## Wrong guesses

- 107 reports of changed terms were the driver's fault. It sent market orders without `timeInForce`, for which the gateway says `GTC`.
- I expected a wrong -2013 after a power loss, for a lost order that is still in flight. It needs a restart within the order's expiry time of about
  2.5 s, which no reboot achieves. The test waits 3 s. A data directory that is rolled back and started faster than that is not covered.

## Details as of release 0.6.0

The traders send limit, market and stop orders, cancels, modifies, cancel-alls, dead-man switches and withdrawals. The gateway's use HTTP
and the WebSocket API, with `ACK` and `RESULT`. It has no withdrawals, so an SDK sends those. An order with an unknown outcome is
queried, or sent again with the same client order id.

A cycle has these faults in overlapping pairs: a kill of one validator and of all four, a pause of one and of two, an empty disk, a
kill of the gateway, a power loss that takes the last 300 ms of its journal, and a restart of the SDK trader with `resumeAfter`.

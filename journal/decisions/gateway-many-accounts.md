# One gateway for many accounts

## Problem

A gateway held one account, with its own SDK client, threads and connection to every validator. 5,000 traders needed 5,000 processes. The target was
5,000 accounts in under 2 GB, with no API key reaching another account.

## Design

| Part | Choice | Why |
|---|---|---|
| Client | One `ChainConnection`, which passes each event to its account's `AccountService` | The markets and the confirmation of the validator are the same for all. `Client::synchronize` restarts at each call, so 5,000 callers would starve it |
| Access | A handler gets the `Services` of the account that the registry found by the API key. Routes without a key get `PublicServices`, which has no account | A route cannot name another account |
| Accounts | A directory of key files, listed twice a second | No administrative endpoint on a port that every trader reaches |
| Journal | One for each account, in the one-account format, with its file closed while idle, and 16 sync threads | See below |
| Fairness | A queue for each account and thread, run in slices of 0.5 ms; limits on actions and unanswered requests | A flood then waits in its own queue |
| Reads | 2,500 a second for the connection, and one at a time for an account | A validator pauses a connection that exceeds its work quota, at about 5,000 reads a second, and its orders with it |
| Errors | Connection errors go to the log only | One of them names an account whose heartbeat was withheld |
| Indexes | Sized once an account has 1,024 orders | Sizing them at the start takes 3.7 MB an account, or 18 GB (computed) |
| Timers | An idle account ticks once a second | 50,000 ticks a second otherwise |

The trading page kept its first account when its address changed to another's credentials. It now reloads.

## Options not built

These were judged on paper, and have no measurements.

- **One log for all accounts,** with one sync for all. It would save a sync for each active account. But a backup of one account could no longer be restored or moved
  alone, since the log would replay over it, and one damaged record would stop every account.
- **`syncfs`** in place of many syncs also writes every other process's data on that file system.
- **`Client::remove_account`.** The client's recovery, reads and links all keep state by account index. Instead, a removed account stays logged in and its events are
  dropped, and one that returns gets another connection. That limits an account to 32 loads in a run, and keeps its key in memory.

## Measurements

`node tests/gateway/measure_accounts.js COUNT`: 4 validators, no proofs, loopback, and 500 orders a second for 10 s, open loop, with the accounts in turn. The validators, the
sender and the gateway shared 3 cores of a 32-core machine whose load average was 50 to 100. One run each, so the latencies show only the order of magnitude. The run
with 5,000 shared those cores with a test suite too.

| | 1 account | 5,000 accounts |
|---|---|---|
| Peak memory | 47 MB | 143 MB |
| Threads | 46 | 46 |
| File descriptors, idle and after the load | 103, 145 | 104, 428 |
| First start, and restart, until every account is ready | 0.16 s, 0.11 s | 10.3 s, 4.4 s |
| Processor time while idle | 0.6% of a core | 23% |
| Processor time for 5,000 orders | 3.6 s | 6.7 s |
| `ACK` p50, p99 | 3.5 ms, 27 ms | 7.7 ms, 32 ms |

Those accounts had one order each. Every account keeps up to 100,000 ended orders in memory, so 5,000 long-lived busy accounts would exceed 2 GB. [G62](../bugs/g62-traded-accounts-exhaust-memory.md)
has the figures with lists on disk. The idle time was not profiled: it includes 5,000 heartbeats and 10,000 file checks a second.

## Atomic batches

`atomic=true` on `POST batchOrders` is checked whole, and then sent as one bundle. It never waits in the request queue: a waiting order must be listed and
cancellable, and a cancel of one element would break the batch. It fails with -1001 instead. A cancel of an order that the gateway knows to have ended is still sent, so the
result is the chain's in both orders of that race.

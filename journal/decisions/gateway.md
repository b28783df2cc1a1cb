# The gateway's state and latency

This describes release 0.3.0. `gateway-durability.md`, `gateway-answers.md` and `gateway-latency.md` continue it.

## Executing no order twice

A gateway can die between sending an order and answering. Three ways to recover were considered, none measured against another:

| Option | Why or why not |
|---|---|
| Derive the chain's order id from the bot's client order id | Stateless, but the exchange remembers only about 1,024 random ids per account, and the text cannot be recovered |
| Read the open orders at each start | Cannot tell a filled order from a dropped one |
| Journal each signed action before it leaves, and resume those bytes | Chosen: the chain executes them at most once, and the SDK proves the outcome or the drop |

The journal is written before each send but synced only once a second, so no order waits for a disk. The order store changes
only through journal records, so compaction replays the files into a second store on another thread and never pauses orders.

Binance frees a client order id when its order ends. Here it stays taken unless the order had no effect, because a retry of a
filled order is exactly the double execution to prevent.

Two wrong answers were found after the first tests passed. A restarted gateway answered before it had fetched missed updates, so
it could show a filled order as open; it now waits. After updates had been pruned, an order's size came from a snapshot but its
notional did not, and a run on a devnet showed an average price of 50,000 for fills at 100,000.

## Latency

`gateway_bench`, 4 local validators with the `none` proof, 32 virtual cores shared with other work. The added time is a request's
round trip minus the SDK's time from signing to the verified pre-confirmation, so it includes the benchmark's own HTTP client. The
load is 5,000 orders/s for 10 s over 256 connections.

| Machine | p50 ms | p99 ms |
|---|---|---|
| About 80% idle, two runs | 0.49, 1.41 | 1.9, 23.7 |
| About 45% idle | 0.84 | 4.5 |
| Load average 63 | 1.18 | 18.9 |
| Load average 63, a server that replies at once | 0.08 | 0.75 |

The goal of 1 ms at p99 was not met, and it has not been measured on an idle machine. A profile is flat: system calls and thread
wake-ups lead, and signing with journaling is under 5%. A request crosses threads twice more than the empty server's, and the
replies of one pre-confirmed batch leave one after another. Running HTTP on the account's loop would remove two wake-ups but put
all the work on one thread. It was not tried.

## Rates

The same set-up. The SDK's process was held to 4 cores.

| Path | One order, p50 ms | 10,000 at once, to the last pre-confirmation |
|---|---|---|
| C++ SDK, signing on its loop | 1.7 | 429 ms |
| C++ SDK, 3 signing threads | | 113 ms |
| Gateway, 256 connections | 2.3 | 717 ms |

With 3 signing threads, one client sent 50,000 orders/s for 5 s three times with every order saved, at 52 to 54 µs of CPU per
order, and p99 pre-confirmation of 17, 18 and 54 ms. On a saturated machine the validators failed most of that load.

## The journal stays unencrypted

It holds the account's recent orders and ties stealth addresses to it. That is not "published": the directory has mode 700 and
its files 600, on the trader's own machine. By default the key file beside it is unencrypted too, so a key derived from it would
stop nobody who has the disk. Such a key would also lose the journal at each change of trade-only key, which a restart must
survive. Only with a passphrase would encryption add anything, and disk encryption covers that case, credentials included.

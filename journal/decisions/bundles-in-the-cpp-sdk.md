# Bundles in the C++ SDK, the gateway and the load generator

## An order's id is unknown until its bundle is complete

`Client::submit` returned the id, but an id now covers every slot of the bundle.

| Option | Why not |
|---|---|
| Chain the commitments, so that each covers only earlier slots | A signer could then sign two bundles that share their first ids, which replay protection and promises treat as one |
| Return a local id | A program that compares it with `OrderOutcome::order_id` would compile and silently match nothing |
| Return nothing | Every program on `Client` breaks |
| **`submit` stays a bundle of one; `enqueue` bundles and returns no id** | Chosen. `Trader::submit` returns a handle, so it bundles with no change to its callers |

## When a bundle closes

When the next packet is due: at once after a quiet moment, and otherwise after 250 µs or the leaders' packet interval. It takes its stream positions and
expiry then. Bundles that closed together all leave without a second wait, even if signing them takes several steps.

A bundle has cancel priority only if all its actions lower risk. Splitting at each change of kind would turn a maker's alternating cancels and orders into
bundles of one, just when the chain is overloaded. So after a refusal the named cancels move to the front, which gives two or three bundles. The first
version also moved the last queued action, so that a later `requires_predecessor` checked the wrong one; a reviewer (a model) found that.

The queue holds bundles, and its table holds each order's id, since outcomes name orders. A bundle can end in parts: its cancels execute on arrival
while the rest waits in its stream. So programs resume single actions, each with a pointer to its bundle. Resuming whole bundles would have reported an
executed cancel as dropped.

## The gateway

It must list an order at once, but journals it only with its signature. The store takes such actions as unsent, and one `BundleSent` record per bundle gives
the same state when replayed. Actions that an earlier release journaled are awaited and never sent again.

## Measurements

One run each on a busy machine, with 4 validators, the gateway and the benchmark together on 3 cores, and proof `none`. Only the processor times compare well.

| `gateway_bench` | Release 0.5.0 | With bundles |
|---|---|---|
| Gateway, one order: p50 | 1.76 ms | 1.80 ms |
| Gateway, 10,000 at once over HTTP: p99; processor time per order | 1,365 ms; 107 µs | 927 ms; 85 µs |
| The same over WebSocket | 695 ms; 47 µs | 523 ms; 44 µs |
| SDK, one order: p50 | Not run | 0.80 ms |
| SDK, 10,000 at once, with no signing thread and with three: p99; processor time per order | Not run here; 56-69 ms on an idle machine of 32 cores, with three | 66 and 35 ms; 5.5 and 5.1 µs |

The gateway's burst is the largest gap that remains. Its profile is flat: 56% is on the account's thread and 42% on the HTTP thread, and no function of the gateway
has more than 3%.

**The guess that bundles would cut the generator's processor time was wrong.**

| Generator's time per order | Release 0.5.0 | Bundles, of 5.3 orders | `--max-bundle-size 1` |
|---|---|---|---|
| 15,000 orders/s on the same 3 cores, three runs | 39.5-43.6 µs | 37.5-42.3 µs | 43.0-45.7 µs |
| 150,000 orders/s from 6 hosts to 21 validators, on different clusters | 55-56 µs | 51-58 µs | |

Signing ahead of time, 64 at once, had already been cheap. The time goes to each packet of the 64 clients: the kernel (18-20% of the samples), TLS (8-12%), and checking
signatures, which the clients do separately on purpose. The number of packets did not change. Fewer connection threads cut it to 42 µs on the hosts, and a
longer packet interval should cut it further. Signatures and bundling now fall inside the timed interval, which they did not before.

# The load generator

The headline figure is a p99 from the intended send time, so any delay in the generator is charged to the chain, and any
order that the generator forgets flatters it. The generator had to scale to 400,000 orders/s, with one trader sending 30%,
and show its own share.

## Signing ahead on a pool

A signature takes 21 µs, so one thread signs at most 48,000 orders/s, and the busiest trader needs 120,000.

| Option | Verdict |
|---|---|
| Sign on the connection's thread | Caps one trader below 48,000/s. Not built |
| Sign on a pool at the intended time | A burst of 60,000 orders is 1.3 s of signing, all of it charged to the chain. Not built |
| Sign the whole workload before the run | An order's expiry is a height at most 40 blocks ahead, which is unknown then. Not built |
| Sign on a pool 250 ms ahead, in chunks of 64, and send in order | **Chosen** |

The price is that the expiry is predicted 250 ms early, and that latencies exclude the signature. The documentation says both.

When the generator falls behind, it stops reading the workload instead of queueing signed orders, which would take memory
and expire in the queue. The delay still counts, because intended times do not move.

## Signing eight at a time

Signing was 51% of the generator's processor time. Nearly all of a BIP-340 signature is the nonce's multiple of the
generator, which the [vector backend](vector-curve-arithmetic.md) computes for eight inputs at once. The hashes and the
scalar arithmetic stay with OpenSSL and libsecp256k1, and a test compares the bytes with the library's. `crypto_bench`, µs
per signature, minimum of 100 on a busy Zen 5 host:

| libsecp256k1 | 1 input | 2 | 8 | 32 | 64 |
|---|---|---|---|---|---|
| 22.5 | 28.4 | 10.9 | 3.2 | 2.4 | 2.3 |

At 40,000 orders/s the generator then took 22 µs per order, 13% of it for signing. At 10,000 orders/s it took 51-57 µs: what
remains is paid per packet and per wake-up, not per order.

## Recording outcomes in slices

With one busy trader, handling a block's update took about 1.4 µs per order, or 2 ms per block at 31,500 orders/s, during which
the thread neither sent nor read. Over half of that was the generator's own histograms and history. It now notes the time of
arrival, and does the rest 64 orders per task. The gain was not measured alone.

Slicing the SDK's part was rejected. A program could then see a delivered height whose `on_saved` calls are still to come,
store both, and after a restart be told that an executed order was dropped.

## The send tick

Orders due within one tick share a packet. Four validators, profile `none`, 20,000 orders/s for 3 s, alternating, on a
32-core Zen 5 host that other work kept at a load average of 37:

| Tick | Generator CPU per order, µs | Median send lag, ms |
|---|---|---|
| 250 µs (**chosen**) | 78, 83, 84 | 0.28, 0.25, 0.24 |
| 1 ms | 66, 73, 77 | 2.24, 0.66, 0.63 |

The first 1 ms run met an overloaded cluster, which refused 44% of it. The longer tick saves about a tenth of the CPU and
adds 0.4 ms to every latency; it would also spare the ingress packets that real traders would send.

At 30,000 orders/s on that busy host, a profile gave 46% of the generator's CPU to the signing threads and 51% to the
connection threads; 27% of the total was in the kernel.

## What counts as infinite

A pre-confirmation's latency is recorded only when the order finalizes. Recording it on arrival is simpler, but would give
a good p99 to a cluster that pre-confirms orders and then drops them. One of the first runs did exactly that: at 30,000
orders/s on the busy host, 6,973 of 180,000 orders were pre-confirmed and dropped.

`finalized_per_second` first divided by the time from the start to the last outcome. That understates a healthy 5 s run by
the finality latency, 1 to 2%. It now divides by the longer of the sending period and the span of the outcomes.

## Timing blocks

A client hears only of blocks that touch its accounts, so at low rates the gaps between its results are not block gaps. One
extra client with no account polls every 10 ms, and the highest verified height of any client drives the measurement.

## Bursts, batches and separate clients

The flow of 0.3.0 was evenly spaced and used about one connection per validator. Real makers requote together, and each has its own client.

| Option for bursts | Verdict |
|---|---|
| Random arrival times | At 3,000 orders per 50 ms, a Poisson window varies by 2%. Not built |
| Extra orders after each price update | `--rate` would no longer be the rate. Not built |
| Keep the even slots, and compress the first 100 to 150 ms of each 500 into 50 | **Chosen.** The count is exact |

A period with a `--burst` or a change of rate stays even, or a burst of 60,000 in 50 ms would become one in 20.

A batch takes the next slots and leaves at the time of the first. Holding a maker's actions until a batch is full would instead delay them by
seconds at low rates. The maker then passes as many turns as it took in advance, so every trader's share is unchanged.

Clients in one process shared a `ChainVerifier`, whose cache let one client's check of a signature serve all. A leader's promise covers many
clients, so that would hide most of their work. Each direct client now has its own. Clients go to threads by their share of the actions,
largest first, which gives the busiest maker a thread to itself.

## Measuring priority

Counting all pairs of a cancel and an action sent at least 5 ms later would drown the close pairs in distant ones, and the share would fall with
the length of the run. Each pre-confirmed cancel is therefore one trial, against the first such action of another client. Times are those of
the actual send, so the generator's lag does not count as a lost race.

With batch promises and interleaved lanes, on four validators at 4,000 orders/s on one busy host, 1,122 of 7,547 cancels lost (14.9%).
The same run with direct promises and arrival ranks lost 0 of 7,544.

## A trader that one thread cannot carry

At 400,000 orders/s the busiest maker sends 78,000, and three times that after a price update. Its thread took about 7 µs per order, so it fell
behind in every burst. Sealing on the signing pool would keep one client, but changes the SDK's send path; it was not built. Instead such a
trader gets one client per 32,000 orders/s, as a firm would run several processes. They use one validator, so the lane stays as hot. Each
receives the account's whole update, which costs it about 1.5 µs per order and gives the ingress more to send.

Send lag at p99 in ms of shard 0 of 6, which has 30% of the flow, with 4 connection and 4 signing threads and a history. The build used `-O1`,
the one validator ran on the same host, and other work kept its 32 cores at a load average of 20 to 45, so the spread is mostly the host's:

| Load of all shards | One client per trader | Several |
|---|---|---|
| 400,000/s, alternating | 7.6, 9.4, 6.0 | 1.5, 57 (the validator fell behind), 1.5 |
| 600,000/s | | 2.9, 2.3, 6.0 |
| 150,000/s and 60,000 in 50 ms, alternating | 17.5, 3.3, 9.7 | 1.0, 5.4, 2.2 |
| The same, one series after the other | 10.6, 8.1, 8.4 | 17, 15, 61 |

The shard took 18 µs of processor time per order at 600,000/s, which is 3.2 cores. My first measurement of the split showed no gain, because
the extra clients logged in and were given no orders. A test now counts the trader's streams.

## Details as of release 0.6.0

| Part | Behavior |
|---|---|
| Makers | 50 traders send 88% of the actions, the busiest about 20%. They place post-only quotes, cancel and modify them, in batches of 2 to 20 |
| Price updates | Every 500 ms. Makers requote together, so the next 50 ms run at two to three times the mean rate and the rest slower. A period in which the rate changes or a burst falls is even |
| Small traders | Resting orders and their cancels. One order in twenty is a stop |
| Takers | 0.9% of the actions, and 9% after the crash. Half are market orders and half immediate-or-cancel |
| Fees | Makers pay 0.015% and takers 0.045% |
| `cascade` | In the first 30% of the run, half of the traders buy at 8.4 to 11 times leverage, and one in eight of those adds a stop. That takes 2.1 actions per trader. At 40% every price falls by 10%, which liquidates about 20,000 of 40,000 accounts |

One thread cannot seal the bursts of a trader above `--max-client-rate` in time. Such a trader gets several clients on one validator,
each with its own stream and its own share of the order ids. With the default skew that begins above 160,000 orders/s. A `--burst` counts
with a third of its rate. With `--trace` or `--connections`, no trader gets more than one client.

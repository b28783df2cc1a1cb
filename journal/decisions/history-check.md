# Checking histories

`tuvalo check` must find a fork, a lost trade, a silent order, a double execution and a wrong fill without believing any
node, on histories of tens of millions of orders.

## One record per order

A log of events (sent, pre-confirmed, refused, saved) is the usual history, but the checker must then join events that can
be seconds apart in the file. Instead `load` writes one record when an order is resolved, or at the end of the run. Frames
name the lowest height that they concern, so the checker sorts frames and streams them beside the chain, and holds only
the orders that may still execute. The cost: a `load` that is killed leaves no usable history. SIGINT and SIGTERM are handled.

Measured: 39 MB for 180,000 orders, or 217 bytes each. Checking them, with 229 blocks on five nodes, took 0.97 s on a busy
Zen 5 host.

## Where the finalized order comes from

| Option | Verdict |
|---|---|
| The positions in the certified outcomes | Cheap, but takes the executors' word for the order, and cannot see orders whose outcome no client received |
| The public batches, checked against the block and its verdict hash | **Chosen.** It costs 448 bytes of download per order |

The first is kept as the fallback for blocks that every node has pruned: 60 s at 150,000 orders/s is 4 GB of bodies.

## Orders that no history holds

A devnet can be used for several runs, and its traders are registered by envelopes of their own. The first design stopped
the replay at the first unknown envelope. But an unknown envelope is often harmless, such as a late copy in a pruned block,
and stopping there would leave most fills unchecked.

So the replay goes on, and only the meaning of a difference changes. While every input is accounted for, a difference
violates P2. After an unknown input it ends the replay with a warning. One unknown envelope per trader before any trading is
taken to be the registrations. With both shards' histories of a run, 3,659 of 3,659 updates were recomputed; with one
shard's, 40 of 1,859 and the warning.

## When silence is a violation

An unresolved order is correct during a halt, since no truthful answer exists. The checker calls it silent only if the
chain finalized 60 more blocks after its expiry before the run ended. It judges that by the blocks' own times as well as by
the client's height, because a client that is stuck sees no heights.

## Reading from remote nodes

`check` did not finish a run of 12 million orders on 21 hosts. The first guess was the 5.4 GB of bodies. The larger cost was the
blocks that had none: for each pruned block it asked all 21 nodes in turn, about 0.1 s, before it started on the next.

Now 24 threads each read a range of blocks, starting at different nodes, and check its bodies. Certificates are verified on
all cores between epoch changes, the histories' first pass runs beside that, and the nodes are compared during the replay.

Measured through 21 loopback proxies to four validators, with 5 ms per request and 150 MB/s each, on a busy host: 800,000
orders, with the bodies of 735 blocks missing.

| | Seconds |
|---|---|
| Before | 96 to pass the missing blocks, about half of the run. It then failed, probably on a proxy's idle connection |
| After | 10.0 and 12.9 in all, for 2,048 and 4,170 blocks |

The replay is still one thread, at 2.0 µs per order, and all threads together take 4.3 µs. For 12 million orders that
extrapolates to 24 s, beside 36 s of download at 150 MB/s.

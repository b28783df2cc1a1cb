# Execution by bundles, atomic bundles and compact updates

**Problem.** Execution paid for the replay window, the account, the key and the stream once per order, and a leader's ranks or a stream's gaps could separate a bundle's actions.

## A bundle is the unit

- It has the lowest rank of its slots. A deferred slot of a bundle that executes leaves a placeholder, since the next block ranks deferred slots by index.
- The replay window holds its first id, and its account, key and stream are looked up once.
- It waits, is released and is skipped whole. Only its cancels execute ahead of it, as they did before.

The audit does not know the bounds of ordinary bundles. If a faulty leader gives one bundle several ranks, the audit reports an action out of order.

## Atomic bundles

| Option | Result |
|---|---|
| Any action, with an undo log | A fill changes other accounts, and a cancel or change loses its priority. Undoing them touches most of the exchange |
| A check of the list before any change | Margin, crossing and duplicate ids depend on the earlier orders of the list, so it would repeat the rules of order entry |
| Try, undo, and execute again | Twice the work, and the compaction of used ids can refuse on the second pass what the first accepted |
| Cancels, then post-only orders (chosen) | A post-only order only rests. It enters by the ordinary code, its id is used after the last one has entered, and a refusal removes the earlier ones |

Cancels always stand: one of a resting order has executed before the bundle is reached, and undoing it would keep risk that the trader asked to remove.
A refused cancel fails the orders, since the quote has usually filled and the maker's position is not what it priced.

## Compact updates

An update of the kind `compact` has the same fields with variable-length integers. One rule covers every event, in about 150 lines of C++ and 60 of TypeScript.
Stored updates keep their kinds, encodings and hashes.

The 32-byte order id is now over half of an update. Sending a bundle's digest in place of its ids would save most of that, and cost every reader a hash per outcome. It was not built.

## Measurements

`execution_bench`, blocks of 7,500 orders, 40,000 accounts, 120 markets, one thread's processor time in ms per block. Each cell has three runs, made at the same time as the
other rows' on a shared AMD EPYC host with a load of 50-70. Differences under 20% are noise.

| Build | Open | Apply | Settle | Bytes of updates per order |
|---|---|---|---|---|
| Before (`226d7f8`), single orders | 0.62-0.77 | 3.1-4.0 | 2.0-2.4 | 90 |
| Single orders, without cancels first and compact updates | 1.0-1.3 | 3.5-4.3 | 2.3-2.6 | 90 |
| Single orders | 0.97-1.3 | 4.0-5.4 | 2.2-2.8 | 59 |
| Bundles, without cancels first and compact updates | 0.79-1.0 | 2.8-3.6 | 2.0-2.5 | 90 |
| Bundles | 0.71-0.84 | 3.0-3.6 | 1.8-2.1 | 59 |

- Bundles take about a quarter off apply. That pays for cancels first and the extra pass, so apply costs what it did before. With single orders it costs about 30% more.
- Compact updates save 34% of the bytes, and no measurable time: the encoder costs about what the hash saves.
- With bundles, open, settle and three copies of apply take about 1.7 µs per order on this loaded host.

The expected gain was larger. The time goes to cache misses on orders and positions, which a bundle does not share. Looking up accounts in a loop of their own changed nothing.

# Processor time on the trader's side

All figures are from a 32-vCPU Zen 5 host that compilers kept busy, with four validators, 40,000 traders and proof `none`.

## Where it goes

`perf`, kernel included, in µs per order:

| | 60,000 orders/s | 140,000 orders/s, with a history |
|---|---|---|
| The generator's connection threads | 13.4 | 6.9 |
| of which OpenSSL: sealing, the proof, hashes, TLS | 3.5 | 2.5 |
| of which checking promises and certificates | 2.1 | 0.4 |
| of which the kernel | 2.6 | 1.0 |
| The whole generator, with signing and the workload | 19.6 | 11.3 |
| The ingress threads | 14.6 | 4.7 |

So the cost is per packet and per promise at moderate rates, and mostly cryptography at high ones. The order queue and the
generator's records take 1 to 3 µs together, nearly all of it cache misses.

Two changes cut those. The queue's table holds eight bytes of each id, not 32, and the generator takes its records' slots in
the order of their memory, not from a stack of freed ones. At 120,000 orders/s, in three alternating runs, those functions took
3.4, 3.1 and 2.4 µs per order before, and 2.8, 2.3 and 2.1 after. The two were not measured apart. A ring from the oldest
unresolved order would be simpler, but one order that never resolves would make it grow without limit.

## The generator's settings

The generator and the validators on the same 8 vCPUs at 70,000 orders/s, alternating runs, the generator's µs per order:

| | First series | Second series |
|---|---|---|
| Release 0.2.0 | 23.7, 24.4, 23.6 | |
| Now, with the new event loop and faster signature checks too | 23.1, 22.2, 21.1 | 22.4, 22.2, 22.1, 20.6 |
| `--send-interval-us 1000` | 19.8, 17.3, 19.2 | |
| `--connection-threads 2` instead of 4 | | 19.4, 18.7, 18.7, 18.2 |

The defaults stay. The longer interval adds 0.4 ms to the median send lag, and two threads fall behind near 120,000 orders/s.

## A steady flow of single submissions

At 50,000 orders/s through `Trader`, every three or four orders were signed, handed between threads and sent by themselves, and
signing three costs almost as much as signing eight. The client now signs less than a full chunk at most every 250 µs. An order
after a quiet moment does not wait, and a steady flow waits 125 µs on average. `gateway_bench`, µs per order, of which the
benchmark's own thread takes 6.5:

| | Three signing threads | None |
|---|---|---|
| Before | 25.7, 30.7, 31.8 | |
| After, with the faster encoder below | 27.0, 27.1, 27.6 | 24.4, 24.1, 23.7 |

An earlier series with the interval alone gave 31.5 and 33.8 before, and 28.9 and 27.3 after. Median latency did not change
beyond the noise. The floor is about 6 µs; the rest is mostly the wake-up for each few submissions, and the handles.

## A block's update

With 45% of 100,000 orders/s from one trader, its connection gets 267 kB per block, and its thread neither sends nor reads
meanwhile. Thread time per block in ms, three alternating runs with a history:

| | Decode | Verify | Deliver and record |
|---|---|---|---|
| Before | 0.51, 0.49, 0.45 | 0.65, 0.65, 0.60 | 1.65, 1.52, 1.49 |
| **The encoder collects small fields before it appends them** | 0.49, 0.43, 0.43 | 0.36, 0.33, 0.34 | 1.29, 1.12, 1.21 |
| Also a first pass that looks up every order, to overlap the cache misses | 0.49, 0.50, 0.47 | 0.36, 0.35, 0.33 | 1.30, 1.31, 1.17 |

Verifying encodes the update again to hash it, and so does the history. Encoding 2,500 outcomes alone fell from 160-270 µs to
30-44, which the ingress and the executor gain too. Decoding in place into a reserved vector gained nothing clear, and was removed.

Delivering one update in several tasks was rejected again. A pre-confirmation could then follow the `on_update` that holds the
order's outcome, which no program expects.

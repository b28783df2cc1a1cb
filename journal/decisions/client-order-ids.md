# Remembering client order ids

An order that a restarted client signs again is a new envelope, so the chain's replay window does not catch it. The exchange
must remember ids, in bounded memory, at 400,000 orders/s. The options were weighed by reasoning, and only the last was built.

- **A high-water mark** is 8 bytes, but refuses every id that is out of order. The matching corpus draws its ids at random.
- **One global window** lets a busy account flush everyone else's ids.
- **The last N ids per account** covers only N / rate seconds, which is least for the market makers that resend most.
- **Runs of consecutive ids per account**, forgetting the least recently extended half at 2,048 runs. A client that counts up
  costs 24 bytes and is remembered for ever. A random one costs up to 48 KiB and keeps its last 1,024. It can forget, but it
  never refuses a fresh id.

The cost falls on random ids: the search through cold runs was the top symbol when replaying the corpus, at 14.5% of samples,
and 3.5% once the runs were prefetched (`exchange-speed.md`). Gaps also make runs, and a refused order leaves one, because a
refusal must change nothing.

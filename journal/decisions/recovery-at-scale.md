# Resolving a broker's orders after an overload

## Problem

An audit of one overloaded validator found 29,517 of 2.6 million orders with neither outcome nor drop 15 s after the load. They
belonged to clients with about 2,700 accounts each. The first guess was the client's limit of 64 fetches of missed updates.

The same run (40,000 traders, `cascade`, `--rate 60000,200000@8,60000@16 --duration 25`) showed another cause. After the load,
outcomes came at 300 a second for all clients together, while the validator's archive thread was busy. Failovers had left gaps,
and at 200,000 orders/s the million orders in memory last 5 s. Every older read decrypted a height's directory and rebuilt its
Merkle tree, even to follow one link.

## Changes

- The result store keeps directories and trees for a million updates, about 90 MB. It evicts at random, because searches pass over
  the same heights in turn.
- A direct client recovers over its leader links, with 64 fetches on each. Proven gaps go before suspected ones, and the queue is
  first in, first out. It was ordered by account index.
- Recovery used the failover timeout, which an overload or a halt raises to 16 s, and a busy validator does not answer. A direct
  client now moves a fetch after 500 ms, and asks every validator for drop statements after 100 ms. A light client keeps the
  backoff, since each further validator costs it a handshake.
- A returned update costs 16 units of the connection's work quota instead of 40. By calculation, 6,400 fetches a second had exceeded it.

One validator, proof `none`, `-O1`, on 32 shared vCPUs at load averages of 50 to 120, so the runs differ in how hard they were.

| Validator | Client | Unresolved 15 s after the load | Last order resolved, s after the load | Archive thread, s |
|---|---|---|---|---|
| Old | Old | 8,092 | | 17 |
| Old | New | 31,995 | | 18 |
| New | Old | 0 | 12; the last 106 orders waited for 8 s or more | 2 |
| New | New | 0 | 6.5 | 8 |
| New | New, with the generator 9 s late | 0 | Under 2 | 2 |
| New, with admission by collateral | New | 0 | 2.8 | 7 |

Both halves are needed. With one validator the last order still takes longer than the target of 2 s. The likely limit is that a
search follows links from the account's latest update, and decrypts 32 KiB for each. A request that named the end of the gap
would skip those; I did not build it.

On the scripted chain, with 7 validators and a virtual clock, a client that has missed the updates of 40,000 accounts and lost
its validator resolves them all within 2 s. The old one had 27,200 left.

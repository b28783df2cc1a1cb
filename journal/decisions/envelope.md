# Opening an envelope in under a microsecond

Every validator opens every order, so at 400,000 orders/s each microsecond here is 0.4 cores on every validator. The
target was 1 µs for unmasking, decrypting and checking the commitment.

All figures are the minimum of 100 or more repetitions on one core of a shared Zen 5 EPYC, with OpenSSL 3.0.22 and
libsodium 1.0.18. Where two figures are given, they are two runs a minute apart; the machine's speed varies that much.

## Options

| Step | Option | ns |
|---|---|---|
| Key exchange | One per order (a cache that always misses; whole `open`) | 42,400 |
| Mask, 40 bytes | OpenSSL's AES-128-SIV through EVP, keyed again for each message | 2,540; 3,960 |
| | RFC 5297 composed from two AES-ECB contexts that stay keyed (**chosen**) | 96; 115 |
| AEAD, 212 bytes | AES-128-GCM, a new EVP context per message | 820; 1,270 |
| | libsodium's ChaCha20-Poly1305, which needs no context | 1,050; 1,190 |
| | AES-128-GCM, one context, a new key per message | 450; 670 |
| | AES-128-GCM, one context, same key | 270; 460 |

OpenSSL's SIV alone would have cost more than twice the budget. The composition is 40 lines, handles one message size, and is
tested against OpenSSL's on 2,000 random keys, counter carries included.

## What the session cache holds

The first plan was one keyed EVP context per session. Changing the key costs only about 200 ns, and a batch holds runs of
envelopes from one connection, so the cache holds just the key and base nonce (60 bytes with the encapsulated key), and one
context is keyed again when the session changes. A context per session was not built.

`crypto_bench` gives 620 ns per `open` within one session, and 807 ns when the session changes on every envelope. Sealing,
proof included, takes 1,320 ns; the signature, at 20,700 ns, is what limits a client.

## One cache for all threads

At first each opener had its own cache, to keep locks off this path. So the ingress, the dispatch thread and each thread of
the compute pool paid a session's key exchange again: 40,000 sessions cost 1.7 s of processor time per thread and epoch. On
21 hosts at 150,000 orders/s, 40,000 connections gave 13 blocks/s against 20 on 168 connections.

| Option | Verdict |
|---|---|
| One map under a mutex or a reader-writer lock | A preempted holder stalls the ingress, and each hit writes a shared cache line. Not built |
| The old cache per thread, in front of a shared one | Keeps a copy per thread, and a thread's first hit still takes the lock. Not built |
| One fixed array with sequence locks | 16 MiB to clear per epoch key, which the simulator creates by the thousand. Not built |
| Sets of eight entries, allocated on first use, each with a sequence lock (**chosen**) | 646 and 815 ns per `open`, against 620 and 807 measured earlier for the private cache |

A reader that races with a writer reports a miss, and a writer that finds the set locked gives up. Both cost one key
exchange, so nobody waits. Two threads that meet a new session at the same moment both pay for it.

**The epoch change.** A validator pays for a session at its first order, not at the change. In the standard workload 13% of
the orders come from 40,000 small traders, so at 150,000 orders/s new sessions arrive at 19,000 a second at most: 0.8 cores,
falling with a time constant of 2 s. A random delay before a client takes the new key is bounded by the old key's 2 s, and
by calculation lowers that peak by less than a third. It was not built.

## Signing and sealing are separate

The signature covers the commitment, not the ciphertext. So a client that fails over or meets a new epoch key seals again
for 1.3 µs instead of signing again for 21 µs, and the order keeps its id, which lets executors run it once.

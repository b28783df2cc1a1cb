# Bundles in the TypeScript SDK

**Problem.** In release 0.5.0 a burst of 10,000 orders cost about 115 µs of processor time each, for a signature, an envelope, a proof and several objects. The target was a
burst five times quicker, with one order no slower.

**Design.** Submitted actions wait in a queue until the end of the event loop's turn, or until a direct trader's next packet is due. They are then signed as bundles,
at most one packet of 512 slots per turn. Pacing moved from signed orders to that queue, so what waits shares a signature. Answers, resending and sealing are per bundle,
and outcomes and drops per order. The signing threads are deleted: a burst now has 79 signatures.

## Result

`node sdk/typescript/bench/latency.js --repeats 4`, with 4 validators and proof `none` on an idle 32-vCPU EPYC. The releases alternated, three runs each. A run has four bursts
on each path, so a cell is the median and range of 24. Times are in ms.

| | 0.5.0 | 0.5.0, 4 signing threads (first series) | Steps 1-3 (first series) | Steps 1-5 |
|---|---|---|---|---|
| Burst, pre-confirmation p99 | 900 (742-1,043) | 584 (495-710) | 171 (98-275) | 164 (108-245) |
| Burst, finality p99 | 926 (795-1,095) | 600 (544-750) | 203 (148-308) | 201 (141-300) |
| Processor time per order, µs | 90-152 | 96-148 | 23-74 | 20-68 |
| One order, light, p50 / p99 | 1.5-2.0 / 4.2-4.9 | 1.3-1.5 / 3.1-4.1 | 1.5-1.6 / 19-25 | 1.5-1.7 / 3.2-4.4 |
| One order, direct, p50 / p99 | 1.0-1.4 / 2.8-3.1 | 1.1-1.3 / 2.4-2.8 | 1.3-1.6 / 2.8-3.6 | 1.1-1.4 / 2.2-3.5 |

So pre-confirmations are 5.5 times quicker, and finality 4.6 times. A process's first burst, before V8 has compiled the path, is 3.8 times quicker. 0.5.0's
pre-confirmation also waited for priority, which is a few ms of these figures. The two series ran in different sandboxes, so the last two columns show no gain apart from the light p99.

## Steps

Each gain is in µs per order, from a loop without sockets on a busy host, where repeats vary by a third.

| Step | Stage | Before | After |
|---|---|---|---|
| 1. Bundles alone | All | Not measured in this loop | 16-21 |
| 2. One native call hashes all slots. Each slot needs five hashes, and a call of `crypto.hash` cost far more than its hashing | Signing | 6.9-10 | 3.4-4.0 |
| 3. Waits share timers, and integers are encoded in place | Waiting and answering | 2.0-5.6 | 1.0-2.8, within the noise |
| 4. An outcome is first compared with the successor of the last match, so order ids need no hash table | Tracking | 2.2-4.1 | 0.7-2.4 |
| 5. X25519 from OpenSSL. noble built tables at a trader's first order, which the old release did too | The first order, in ms | 66 | 12 |

Garbage collection is now the largest term, a quarter of the profile: every order of a burst is live at once, with its handle, promises and events. Not tried: signing
before the submitting loop returns, and decoding events lazily.

## A faster sender lost more orders

The old SDK's slowness had paced its bursts. With the `standard` proof and four validators on three busy cores, bundles filled the verification backlog at once, and the rest of
the burst was refused as fast as it was signed. Now a refusal as `overloaded` limits the pending orders to half their count for 5 s, and the rest wait unsigned.

| Orders saved, light and direct, one run each | Of 10,000 | Of 50,000 |
|---|---|---|
| 0.5.0 | 7,165 and 5,734 | 27,344 and 27,411 |
| Bundles | 6,912 and 5,120 | 8,064 and 5,248 |
| Bundles with the limit | 8,976 and 7,952 | 45,824 and 47,568 |

A fixed limit was not tried. It would cap the rate on a chain with room, by its finality time.

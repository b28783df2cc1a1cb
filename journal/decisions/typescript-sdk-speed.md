# The TypeScript SDK's speed

`sdk/typescript/bench/latency.js` runs 4 validators with the `standard` proof on loopback, and one trader on Node.js 20. It
sends 300 single orders 13 ms apart, then bursts of 10,000 `ioc` orders submitted at once. Times run from the intended send
time until the reply is verified. The host was a 32-core EPYC shared with compilers, at a load average of 45 to 130 unless
stated, so every figure is noisy and probably pessimistic.

## The worst gap was the burst

The first version called noble's `schnorr.sign` and `schnorr.verify`. A single order was fine, but a burst took 35 to 46 s.

| One call, best of five rounds, in two runs | noble | With cached work |
|---|---|---|
| Sign | 2,257; 2,601 µs | 228; 483 µs |
| Verify | 1,541; 1,988 µs | 683 µs with a 4-bit window; 1,060 µs with a 6-bit one |
| Seal and prove | 40; 28 µs | unchanged |

noble's `sign` derives the public key and verifies its own result, so it does four scalar multiplications where one is
needed. Composing BIP-340 from its curve arithmetic leaves that one, through the same constant-time routine. It gives up
the check against a hardware fault during signing, which libsecp256k1 does not make either.

Larger tables did not pay. Generator windows of 8, 10 and 12 bits signed in 228, 257 and 286 µs, and took 40, 109 and
334 ms to build. Node's native AES-GCM took 7 µs against noble's 9, so noble stayed. The gain of the verification tables
was not measured apart from that of signing.

Three alternating rounds:

| Version | Burst, executed orders/s | One order's pre-confirmation, p50 ms |
|---|---|---|
| noble's functions | 264; 283; 214 | 9.1; 9.6; 12.0 |
| Cached keys and tables | 1,740; 1,903; 1,454 | 4.1; 3.3; 5.7 |
| Plus 4 signing threads, slices of 32 | 5,398; 5,726; 2,247 | 3.5; 5.0; 5.1 |
| Plus slices of 128 | 6,236; 7,136; 5,451 | 3.7; 3.4; 5.0 |

A profile with threads showed the event loop's time going to sealing, to verifying one pre-confirmation per slice, and to
posting messages. That is why larger slices help.

## More threads lost orders

With 8 threads one burst lost 1,024 orders, and with 16 as few as 528 of 10,000 executed. Each was reported as refused or
dropped, but that is no use to a trader.

| Guess | Result with 16 threads, executed of 10,000 in six bursts |
|---|---|
| As it was | 528 to 1,936 |
| Wrong: the socket, read in paused mode, falls behind. Switched to flowing mode, and later back | 1,168 to 3,472 |
| Right: the event loop sealed every thread's slice in one turn of 330 to 650 ms, past the 400 ms expiry. Limited to 512 orders in progress | 8,304 to 10,000 |

The event loop is the limit from about 4 threads on, so the SDK now refuses more, and handles one slice per turn. With 4
threads at a load average near 100, that last change cut the longest turn from 92-209 ms to 88-167 ms, and did not change
the losses: up to 8% of a burst expired either way.

## Final figures

| | Pre-confirmation p50 / p99 ms | Finality p50 / p99 ms | Orders/s |
|---|---|---|---|
| One order | 3.2 / 9.4 | 33 / 58 | |
| Burst, no threads, worst of three | 2,445 / 4,569 | 2,457 / 4,595 | 2,176 (best 2,380) |
| Burst, 4 threads, worst of three | 1,210 / 2,040 | 1,394 / 2,113 | 4,731 (best 6,016) |

All 60,000 orders of those bursts executed, at about 500 µs of CPU each. With threads, finality trails pre-confirmation by
about 200 ms, against 25 ms without. The cause was not found.

What remains is BigInt arithmetic. WebAssembly or a native libsecp256k1 would be the next step, at the price of a binary in
the package. A program that needs more should use the gateway or the C++ SDK.

## The direct path

The same benchmark with bursts of 5,000, validators built with `-O1`, and a load average of 22 to 28. The paths alternate, three runs
each, and every order executed. Signing is included.

| | Light | Direct |
|---|---|---|
| One order's pre-confirmation, p50 ms | 3.8; 3.6; 3.7 | 3.5; 3.1; 2.9 |
| The same, p99 ms | 9.4; 8.0; 8.0 | 10.8; 7.0; 5.9 |
| Burst, no threads, orders/s | 1,667; 1,513; 1,471 | 1,220; 1,408; 1,724 |
| Burst, 4 threads, orders/s | 5,877; 5,870; 3,198 | 5,863; 3,186; 3,410 |

On loopback the two legs that the direct path saves are worth about 0.5 ms. It was not measured across hosts. A burst is bound by
signing on both paths. An order is sealed once for its three recipients, and the second leader's promise is not verified.

Signing takes 260 to 400 µs, checking a promise 540 to 940 µs, and sealing with the proof and the witness digest 25 to 50 µs. No cheap
way to cut these was found:

| Tried | Sign, µs | Verify, µs | Verdict |
|---|---|---|---|
| Field sums without a BigInt division, alternating with noble's | 213; 237; 300 against 382; 258; 280 | 579; 834; 716 against 617; 564; 535 | Within the noise |
| OpenSSL's secp256k1, through `createECDH` | 471 for the multiplication alone | | Slower |
| libsecp256k1 in WebAssembly (`tiny-secp256k1`) | 306 | 340 | 0.3 ms of 3, for a binary in the package |
| Nonces computed in idle time | Not built | | It would remove most of the signing time, but a restored snapshot of the machine would reuse a nonce and reveal the key |

## libsecp256k1, and the event loop

**Roofline.** An order needs one signature of about 20 µs, 16 SHA-256 blocks and 212 bytes of AES-GCM, so a burst of 10,000 could take 0.25 s
on one core. It took 5 s. The noble calls above were the whole gap for one order too: a signature and a check cost 1 ms, a block's certificate
1.4 ms more, and each validator's first signature built a table for 15 ms.

| Library | Sign, µs | Verify, µs | Verdict |
|---|---|---|---|
| noble with cached tables | 359 | 730 | Kept for hosts without the addon |
| `tiny-secp256k1` (WebAssembly) | 269 | 303 | It takes the secret on each call, and one multiplication alone costs 129 µs |
| An addon of under 100 lines over the system's libsecp256k1 | 26 | Not timed alone | Chosen |

I wanted to link the library statically, so that the package would need nothing. Debian's archive is not position-independent. The shared library
also gets security updates.

These are p99 times to the pre-confirmation in ms, on the direct path with proof `none`, on 32 vCPUs with nothing else running. The host's speed
varied by a factor of 1.7 between minutes, so compare only within a row.

| Change | Load | Before | After |
|---|---|---|---|
| The addon (not alternated) | Burst, no threads | 4,999 | 902-990 |
| Hashes from `crypto.hash` (0.7 µs against 2.3), pooled buffers, no object spread | Burst, no threads | 902-990 | 665-738 |
| Slices of up to 256 from a long queue | Burst, no threads, two series | 665-738; 1,111-1,184 | 825-1,178; 753-1,206 |
| The same | Burst, 2 threads | 639-776 | 488-543 |
| No WeakMap of envelopes, and one buffer per message to a thread | Burst, 4 threads, nine each | 460-758 | 360-638 |
| All but the last, three alternating runs | Burst, 4 threads | 1,049-1,391 | 473-740 |
| The same | One order | 5.3-6.0 | 2.5-4.8 |

Larger slices show no gain without threads. One order's p99 is the fourth worst of 300, and in a noisier series ranged from 3.1 to 11.2.

With threads the event loop is the limit, at 36 to 64 µs an order. Its profile is flat: garbage collection, hashes, the stand-in proof's BigInts,
AES-GCM and socket writes take 6 to 9 µs each. Node's AES-GCM was no faster than noble's. The next step is to commit and seal on the threads
too, which needs a sealer for each and a way to seal again after an epoch change. It was not built.

# Sixteen hashes at a time

## Problem

OpenSSL was 1.85 µs of a validator's 15.6 per order ([the profile](cost-per-order.md#with-bundles)), most of it SHA-256 of one or two blocks: Merkle nodes, commitments, salts, heartbeats and leaves.
The SHA instructions take 128 cycles per block whatever else the core could do, because each round waits for the last. A call added about 30 ns.

## Options

| Option | Verdict |
|---|---|
| Another hash function | It changes every format and both SDKs, and stored history still needs SHA-256 |
| A library with several buffers | OpenSSL has the code and does not export it. Intel's runs on x86-64 only and would be a new dependency for 70 lines |
| Two messages interleaved on the SHA instructions | At most twice as fast. It would serve processors without AVX-512. Not built |
| **Sixteen lanes of AVX-512, in the compiler's vector types** | About 450 cycles for sixteen blocks, by count. Other processors use OpenSSL, as before |

A probe on one Zen 5 core, best of 200, in ns per message with the copy into the batch:

| Messages | One block | Two blocks | Five blocks |
|---|---|---|---|
| Any number, one at a time | 65 | 122 | 208 |
| 8 | 46 | 71 | 163 |
| 16 | 29 | 39 | 95 |
| 128 | 26 | 37 | 96 |

With fewer than six messages nothing is gained, so those go to OpenSSL. So does a message that is longer than a sixth of its batch.

**The proof's own hashes are left alone,** since its check is never batched. A batch's entries and witnesses are still one long message each. Hashing them in sixteen parts would save about
0.15 µs per order, and change the published format.

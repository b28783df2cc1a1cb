# Curve arithmetic on eight values at once

## Problem

On 21 hosts at 150,000 orders/s, a price update that liquidates 11,000 accounts put results 1.8 s behind. Stealth derivation
was the guess. `execution_bench` now replays that load through the production open, apply and settle. One thread of a shared
Zen 5 EPYC, in ms:

| Block | Outputs | Updates | Apply | Settle | Settle with no cached channel |
|---|---|---|---|---|---|
| Before the crash | 78-129 | 1,500 | 6 | 7-8 | 9-15 |
| 1 | 14,049 | 7,814 | 29 | 492 | 650 |
| 2 to 5 | 3,262-11,878 | 2,200-4,800 | 15-16 | 115-442 | 151-600 |
| 6 to 9 | 15,257-17,469 | 3,100-6,000 | 13-17 | 402-634 | 730-922 |
| 10 to 12 | 2,460-5,351 | 2,000 | 6-8 | 65-143 | 83-190 |
| The following second | 1,050 | 1,500 | 5 | 31 | 42 |

The guess was right and its size was wrong. The crash makes 130,000 outputs in 0.6 s, and 350,000 a second at its peak, not
45,000. They take 4.1 core-seconds. On vCPUs 1.7 times slower, of which 4.5 are free, that is 1.6 s, which is the delay seen.
Apply is not the problem: the exchange bounds its work per block. To settle 17,500 outputs within a slot on such a host,
one may cost about 5 µs on an idle core, and it cost 25.

## Options

| Option | Estimate | Why not |
|---|---|---|
| Derive each account's next addresses ahead, at idle priority | Nothing on the critical path if every prediction holds | Not built. It repeats at least 4 core-seconds every epoch, on every validator, crash or not. It is empty after a restart or an epoch change, and must guess who takes the thousands of liquidation fills |
| Settle several blocks in parallel | None | The cores are already all busy |
| A table indexed by the secret's bytes | 10-13 µs, measured | Too slow, and leaks through the cache ([stealth-derivation.md](stealth-derivation.md)) |
| Eight derivations at once with AVX-512 IFMA (**chosen**) | 1.5 µs per address | It is our own field arithmetic, and needs Ice Lake, Zen 4 or later |

The roofline for the last: a field multiplication of eight lanes is 62 IFMA instructions and 24 others, about 35 cycles. A
fixed-base multiplication is 52 additions of 12 products, or 2,700 cycles per lane, about 0.8 µs. The same registers solve
the table's leak: `vpermi2q` picks one of 16 entries per lane without an address that depends on the digit.

## Result

Minimum of 100 repetitions in `crypto_bench`, both columns in one run on a busy machine, µs each:

| | libsecp256k1 | Eight lanes |
|---|---|---|
| A whole output, with its hashes and encryption, in a batch of 64 | 28.1 | 2.6 |
| A channel, in a batch of 32 | 58.6 | 8.1 |

This change alone, on one thread, took the mean settle time of the 40 blocks around the crash from 123 to 20 ms, and from 172 to 29 ms
with no cached channel. A normal block's went from 8.5 to 3.3 ms. The result roots of all 120 blocks are unchanged.

## Signatures

The same functions verify BIP-340, one signature per lane. This is not randomized batch verification: each lane computes its
own R, so a verdict is exact, and an invalid signature costs the others nothing. Minimum of 300 repetitions over 32 keys,
the two quiet runs of three, µs per signature:

| Scheme | Verify | Sign |
|---|---|---|
| BIP-340, libsecp256k1 0.2.0 | 35.3; 36.4 | 18.8; 19.3 |
| The same with the public key already parsed, which is a cache's best case | 31.1; 31.7 | |
| Ed25519, libsodium 1.0.18 | 40.4; 40.8 | 13.7; 14.4 |
| Ed25519, OpenSSL 3.0 | 70.5; 71.9 | 27.2; 28.3 |
| BIP-340 in eight lanes, 2 at a time | 30.3; 30.8 | |
| BIP-340 in eight lanes, 8 at a time (**chosen**) | 7.7; 7.8 | |
| BIP-340 in eight lanes, 32 at a time | 7.1; 7.3 | |

Ed25519 would change the wire format and verify slower. A cache of parsed keys saves 12%, so none was built; one of
[whole tables](frequent-keys.md) came later. A verification task now
holds 8 items instead of 6. The gain depends on full lanes: a lane's batch of one or two orders gains little or nothing. The
stand-in proof is untouched.

## Keeping it correct

Validators with and without IFMA must agree, so a carry bug would be a wrong root or a wrong verdict.

- The point formulas are complete. They cost about a third more than Jacobian ones, and leave no doubling or infinity case
  that only an attacker would reach.
- Two types carry the limb bounds, so a value that is not reduced cannot be multiplied.
- Tests compare the field with big integers on limbs at those bounds, and each operation with libsecp256k1 on boundary
  scalars, invalid keys, odd nonces, infinity and every flipped bit. One million random inputs per operation agreed once.
- Clients derive addresses one at a time, so with libsecp256k1, and thereby check the validators.
- In GCC 12's output, the functions that see a secret have no gather and no test of a mask register. Unlike libsecp256k1,
  they do not blind the scalar, which matters for power analysis, not for timing or caches. Nobody outside the project has
  reviewed this code.

## A host on which it gained nothing

On another, idle 32-vCPU EPYC virtual machine, three alternating runs showed almost no gain. The times are those of
libsecp256k1, so that processor presumably lacks IFMA. Its flags were not recorded.

| | Before | After |
|---|---|---|
| Mean settle time around the crash, 4 threads, ms | 37.0-40.5 | 34.5-36.0 |
| Settle time of a normal block, 4 threads, ms | 3.0-3.4 | 3.6-4.1 |
| Orders refused of 1,120,000: 4 validators on 6 vCPUs each, `cascade` at 80,000 orders/s, proof `none` | 31,401-42,207 | 36,115-43,399 |

The normal block is slower there, probably because a task now holds 64 outputs, not 16. So the crash is solved only where
validators have IFMA, and the estimate that rejected deriving ahead assumed that they all do. Other processors need that
option, or portable batched arithmetic.

## Four lanes with AVX2

Without IFMA, four validators on one machine refused orders in a crash at 35,000 orders/s. Settlement outranks verification, whose backlog
then presumably reached its bound.

| Option | Estimate per address | Outcome |
|---|---|---|
| Scalar arithmetic with batched affine additions | 4.7 µs | Not built: a second field, incomplete formulas, and no gain for signatures |
| The same source with each IFMA pair replaced by two FMAs on doubles, rounding toward zero | 3 µs | Not built: every caller would depend on the thread's rounding mode |
| **The same, rounding to nearest** | 3.5 µs | 4.7 µs. A low part can be negative, so a product starts from a multiple of p whose columns are large |

A field multiplication is about 260 vector operations for four lanes, against 86 for eight. Inlined, as for IFMA, an address took 6.3 µs.
`-fno-tree-reassoc`, `-fschedule-insns` and Clang changed nothing beyond the noise.

All figures are from a Zen 5 EPYC, with the faster backends removed at link time. **No processor that really lacks IFMA was measured**,
and one with fewer vector units will gain less. Minimum of 100 repetitions of `crypto_bench` on a busy machine, µs each:

| | libsecp256k1 | AVX2 | IFMA |
|---|---|---|---|
| An output, of 64 | 21.0 | 7.4 | 2.5 |
| A channel, of 32 | 42 | 31 | 7.1 |
| Sign, of 64 | 19.3 | 5.6 | 1.8 |
| Verify for a frequent key, of 128 | 37 | 10.5 | 2.5 |
| The same, alone | 35 | 47 | 27 |

The last row was a regression, so signatures that would fill too few lanes now go to the library. In GCC 12's output, the AVX2 functions
that see a secret have no gather and no vector test.

`tuvalo bench`, 4 validators, `cascade` at 35,000 orders/s for 7 s, 40,000 traders, `standard` proof, idle 32 vCPUs, alternating:

| Backend | Refused of 245,000 | Finality p50, ms | p99 in the worst second |
|---|---|---|---|
| libsecp256k1 | 5,837; 6,272; 8,673 | 75; 100; 129 | ∞ |
| AVX2, with the [settlement changes](execution-steps.md#the-crash-second) | 0; 0 | 49; 52 | 199; 216 |

The third AVX2 run was cut short by a time limit. Without the settlement changes, one pair of 6 s runs refused 9,332 and 0.

## What is left

A processor without AVX2 still needs 4 core-seconds for this crash. The endomorphism would save about a quarter of a
channel or a signature, 2 µs, and was not tried. A dummy output still takes 10 µs, and up to 3% of a large block are dummies.

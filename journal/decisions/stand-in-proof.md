# The stand-in proof and its calibration

The proof must cost a verifier a fixed 100 µs or 460 µs of real, serial arithmetic, cost a client almost nothing, and cost
the same whichever compiler built the node.

## Construction

`y = x * c^N mod p`, with x a hash of the statement. The prover keeps `c^N` and multiplies once; the verifier multiplies by
c N times. Repeated squaring, `x^(2^N)`, was rejected on paper: its shortcut is a full 256-bit exponentiation per order.

The other 96 bytes are hashes of y, and the verifier compares them. Random padding would look the same but would be a
channel through which a faulty client library could mark a trader's envelopes.

The multiplication is OpenSSL's `BN_mod_mul_montgomery`. A loop over `__int128` would have a cost that depends on the
compiler, its flags and sanitizers. Inside a shared library it depends only on the library and the CPU.

## Calibration

The first guess was 20 ns per multiplication. N = 5,000 took 168 µs, so it is about 33 ns.

One core of a shared Zen 5 EPYC, OpenSSL 3.0.22, three alternating runs per compiler, each the minimum of 20,000
verifications (4,000 for the larger count):

| N | g++ 12, µs | clang 19, µs |
|---|---|---|
| 3,000 | 101.3, 96.6, 100.4 | 97.5, 99.5, 99.4 |
| 13,800 | 463.0, 460.6, 467.7 | 435.5, 451.9, 449.0 |

The compilers differ by 3% or less on average, about as much as two runs do. Medians were 3% to 55% above the minimums.
The counts were rounded up, so that typical idle runs do not fall short of the stated cost: 3,100 for `standard` and 14,300
for `groth16`.

With N = 0 a verification takes 0.46 µs, which is also about the cost of proving.

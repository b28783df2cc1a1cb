# Deriving stealth addresses

A cascade settles about 45,000 outputs a second on every validator, and each needs `B + tG` for a fresh secret t. Hashing
and encrypting the note are small beside that.

Minimum of 200 repetitions on one core of a shared Zen 5 EPYC, libsecp256k1 0.2.0, two runs:

| Option | µs | Timing depends on t |
|---|---|---|
| `ec_pubkey_tweak_add` | 31.9; 34.5 | yes |
| `ec_pubkey_create`, then `ec_pubkey_combine` (**chosen**) | 28.4; 29.0 | no |
| A 512 KiB table of multiples of G, one entry per byte of t, summed by `ec_pubkey_combine` | 10.3; 13.3 | yes, through the cache |

The guess was that `tweak_add` would win, since it is variable-time and inverts once instead of twice. It lost in both runs.

The table is 2.2 to 2.8 times faster, and would save about 0.8 cores in a cascade. It indexes memory by the bytes of t, and
whoever learns t links the address to B. Validators run on shared hosts, so it was rejected. Derivation is parallel and off
the pre-confirmation path, so the cost is cores, not latency of pre-confirmation.

In `crypto_bench`, on a quieter machine, a whole output takes 23.5 µs, or 1.1 cores at 45,000 a second. The channel keeps B
parsed, which avoids a square root per output. Deriving a channel takes 49 µs, once per account and epoch.

The rate above was wrong: a crash peaks at 350,000 outputs a second. Validators now derive eight addresses at once, which
[vector-curve-arithmetic.md](vector-curve-arithmetic.md) describes. The choice here remains for single addresses and older
processors.

## Dummies

Random bytes would not do as a dummy's address: half of all 32-byte values are not x coordinates, so anyone could pick out
half the dummies. Rejection sampling gives the distribution of real addresses for 9.6 µs per dummy, against 23.5 µs for
deriving a real output.

# Unit and simulator tests get no randomness from the operating system

**Problem.** T11 failed a CI run by chance, and could not be reproduced from its output. Test code was seeded, but the libraries under it call
`get_system_random()` for salts, nonces and samples, and `std::random_device` for the keys of hash tables.

| Option | Verdict |
|---|---|
| Pass a `RandomSource` to every caller | Right for the simulator, which does so. It misses the hash keys, and the next direct call brings the problem back |
| A setter or an environment variable in `crypto` | Rejected: the production binary could then generate predictable keys |
| `randombytes_set_implementation` in the tests' `main` | Misses `std::random_device` and static initializers |
| The linker's `--wrap` on both functions, in test programs only | Chosen. No production code changes |

The streams restart before each test from its name and `TUVALO_TEST_SEED`, so a test draws the same values under g++ and clang.
A fixed seed could hide a test that passes by luck, so the tests were also run on many other seeds.

Equal streams would give concurrent runs of one test the same temporary directory, so `TemporaryDirectory` uses `mkdtemp`.
`sim.seed_is_reproducible` relied on hash keys that differ between processes, and now sets two values of `TUVALO_TEST_SEED`.

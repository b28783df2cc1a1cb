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

Equal streams would give concurrent runs of one test the same temporary directory, so `TemporaryDirectory` uses `mkdtemp`.
`sim.seed_is_reproducible` relied on hash keys that differ between processes, and now sets two values of `TUVALO_TEST_SEED`.

## Search for other tests that fail by chance

Counters in the two wrappers showed that 1,196 of 1,554 counted unit tests draw randomness, most of them only the keys of hash tables and one blinding value. The validator's state machines were not counted.
A fixed seed could hide a test that passes by luck, and it does nothing about threads and real processes, so these runs followed, on a machine with a load average of 60 to 200 on 32 cores.

| Tests | Perturbation | Runs | Found |
|---|---|---|---|
| 144 short unit tests that draw more than once | 200 seeds | 28,840 | Nothing |
| 176 short unit tests with threads or sockets | 100 seeds, 24 at a time on 4 cores | 17,600 | [T12](../bugs/t12-session-cache-hits.md) |
| 35 longer ones | 10 seeds | 350 | Nothing |
| `system.*` and `node.*` | Few cores, or the lowest priority | 346 | The second cause of [T17](../bugs/t17-planted-violation-without-witnesses.md) |
| The same | A preloaded library delays each node's start by up to 600 ms, and pauses its processes or threads for up to 60-350 ms | About 1,600 | T14 to T18 |

Load alone found little, because it slows every process alike. Pausing one process or thread changes the order of events, and found five tests.

**Open.** In one of those runs, at the lowest priority, the page's test of a slow double click on Cancel cancelled a second order. 46 repetitions did not reproduce it.
The guess is that a notice or the banner, which appear after a delay of seconds, moved the table from under the pointer, so that the page stopped holding its rows.
The planted-violation test also fails if the chain makes under about 100 blocks during its 10 s of load, which happened once.

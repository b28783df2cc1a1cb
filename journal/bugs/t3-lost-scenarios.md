# T3: scenarios that had found failures were in no test

**Found by** an independent reviewer (a model).

| Cause | Fix | Result |
|---|---|---|
| K1's seeds were in no test | Any change to a validator shifts a seed, so two directed tests pin K1 instead ([T1](t1-simulator-promises.md)) | K1 shows with a weakened leader, and not otherwise |
| Power losses during epoch changes were not kept | `simulate --layer epoch-changes`, rebuilt from the journal's description. `sim.epoch_change_seeds` runs ten seeds | Seeds 0 to 399 pass |
| The `recovered_batches_outlive_replay` seeds might not reach their fault | None needed. I removed the fetcher's reads from the log in a temporary build | Seed 1041302 halted, and the other three passed. The directed `Retention.FullPoolsDoNotHaltTheChainWhileExecutionIsBehind` failed, so it is the test to rely on |

**Cost.** None in the product.

# Review of the tests that changed with protocol version 4

A second reader (a model), who wrote none of the changes, ran the testers' scripts and compared the removed and changed tests with those of
release 0.5.0 (`27e3220`). The scripts ran on a loaded machine, on a build from before the fixes of X57 to X60, V49 to V51, V60, O20, O21 and G47.
[A later review](bundle-test-review.md) covers the changes since.

## The testers' scripts

Unchanged, 13 of the 18 scripts for release 0.5.0's bugs pass, and 107 of the 116 for release 0.4.0's. None of the others shows a regression.

| Script | Reason | Adapted copy | Successor |
|---|---|---|---|
| X55, G45 (two scripts) | Open bugs then. [X55](../bugs/x55-client-order-ids-stall-a-block.md) has since been fixed | | |
| V47 | The feeder refuses a pointer with an array index | Passes with `symbol_pointer` and two sources | "V47" in `tests/oracle_feeder.test.js` |
| C19, S7 | The feeder refuses a single source. S7 passes unchanged, but only on that refusal | Both pass with two sources | "C19" and "S7" in `tests/command-files.test.js`; as strict |
| V9, V10, V12, V13 | `--tls-key` is removed | All pass with consensus keys | `tests/key_rotation.test.js`, and `SetChangeTest.ARotatedValidatorIsAbsentUntilItIsSeenFromVersion3` for V10 |
| V45 | A validator has no TLS key | None | "V45" in `tests/key_rotation.test.js`. It is stricter: the claimant has the retired secret key |
| K27 | It connects as a validator with `tls.key`, which no longer exists | None | `DepositTrackerTest.ARetractedAttestationCannotBeReplayedFromVersion3`, also on version 4. It replays the same records, but without a network |
| G12 | As on 0.5.0: it needs an acknowledgement during a slow sync | Passes without waiting for it | `tests/gateway/gateway_journal.test.js` |
| K1 | As on 0.5.0: the paused leader's round is skipped, so no promise binds | None | `DistantLeaderTest` |
| S4 | As on 0.5.0: its verdict is vacuous, because every block has outputs | None | `PaddingTest`, also on version 4 |

## One regression

[X34](../bugs/x34-kept-profit-hides-other-loss.md) and [X40](../bugs/x40-closed-loss-falls-on-paused-market.md) are back, as a known cost of
[the new rule for marks](mark-moves.md). X34's test was deleted, and X40's three tests now allow the paused market's short to lose 200 of 1,000 USD.
In X34's unchanged scenario the short falls from 2,000 to 1,580 USD with the mark at its entry price. The fund is empty there, and version 3 charged
the other market's winner, so the end of the fund's payments does not explain this case. [Kept profit](kept-profit.md) has since fixed both, and restored the tests.

## Strictness that was restored

| Test | What was lost | Now |
|---|---|---|
| `Insurance.Version2StateLoads*`, `Version3TurnsANegativeFundIntoBadDebt`, `ClientOrderIds.UpgradeMarksAnAccountThatHasForgottenIds` | Deleted, although a chain of version 2 still migrates such states | Four `Version2Migration` tests, which pass |
| `ResultStore.DamageBecomesAGapThatAPutRepairs` | It passed even if opening always forgot the last height | That may happen for 2 of 200 seeds, and does not count as detected damage |
| `PriceGap.UnpaidProfitCannotPassThroughAnotherMarket` | The half that sells | Restored |
| `Version1.ExhaustedBudgets` and `Cascade` | Deleted, so nothing reached the old rules' limits on a block's work | `FrozenRules` has both and a gap of 30,000 bankruptcies, on versions 1 to 3. Release 0.5.0 computed the digests |
| `Insurance.WriteOffsBetweenDeleveragingTrades*` | Their successors had one write-off | `InheritedWriteOffs` has at least four, and expects the exact fund and bad debt |
| `Property.EngineAgreesWithModel` | While a mark lagged, it compared only a part of a view | It compares the whole view with the model at the reports, also at the end of each block. It reaches no bad debt, since only a migration can cause any |
| X34's test in `Containment`, and X40's three in `Deficit` | They allowed the paused market's short to lose | They expect its exact equity, with no loss |

## Tests and checkers that remain weaker

| Test or checker | Reason |
|---|---|
| `tuvalo check` on an upgraded chain | A wrong result or missing update was inconclusive. It is [now a violation](audit-of-upgraded-chains.md), but the node's own exchange recomputes it, and two checks are off |
| The audit's independence | It now shares types and their encoding with the node, and its model with the exchange's property test. Two independent models became one |
| The rules of versions 1 to 3 | Their directed and random tests gave way to 790 recorded blocks, and the three scenarios of `FrozenRules` |
| A validator with a retired key, in `key_rotation.test.js` | It requires a degraded status and a peer's log line. The status no longer has to name the validator and the remedy, nor that node to serve state |
| Quorum during a rotation, in that file and `PeerMeshTest` | The node holds the new key, and rotates once. Before, it held only the old TLS key through several rotations |
| `ACandidatesKeyCannotBeClaimedFromVersion3` | It runs only on versions 2 and 3. On version 4 only a member's key is claimed |
| The clients' fault test | It arms only switches of the scope `all`, so the default scope is not checked under faults |
| `gateway_restore.test.js` | Rows of version 2 are checked only in unit tests |

The other changes that were read check the same promise or a stronger one. They include the remaining `Containment`, `Deficit` and `PriceGap` tests,
the exchange's promise checker, the simulator's checker, and the tests of the feeder, the gateway, the ticket, forks and held promises.

The reader did not read the reference model, most new tests or the bridge's tests, and ran no browser test, simulation or load with a checker.

# The audit of a chain that started before protocol version 4

**Problem.** The reference model has only the rules of version 4. After one price under earlier rules, `tuvalo check` called every wrong or missing update inconclusive.

| Option | Result |
|---|---|
| Restore release 0.5.0's model, and migrate its state | A second migration, between two models, for rules that no longer change |
| Load the reference model from the node's migrated state | The model would need the engine's queues, rankings and inherited bankruptcies, which it does not have |
| Recompute with the frozen exchange and then the live one (chosen) | Every difference is a violation. It checks that the certified updates follow from the recorded orders, but not the trading rules themselves |

`load/upgrade_model.cpp` implements the audit's `ExchangeModel`, so the library `audit` still includes none of the node's rules. The reference model runs beside it,
and a note gives the last height at which it agrees. The check that deleveraging is timely is off on such a chain. The check that the fund never pays starts once the last inherited bankruptcy is written off.

**Tests.** `UpgradeAudit` finds a wrong update on each side of an upgrade, and a missing one. It succeeds `DifferenceAfterABlockOfEarlierRulesIsNeitherAPassNorAViolation`.
A devnet ran a cascade on release 0.5.0, was upgraded, and ran another: `tuvalo check --strict` recomputed all 8,696 updates. The reference model agreed up to height 110 of 555.

# T8: the audit could pass a wrong result

**Found by** a review of the checkers (a model). Without `--strict`, one unknown envelope turned a wrong fill into exit code 0. Ages could be understated by 5 s. Amendments, isolated margin, the
insurance fund and deleveraging were not checked.

**Cause.** A difference after a missing input was only a note. One tolerance served both for clocks and for the age at which a node must stop saying `live`.

**Fix.** Such a check exits with 1 and says `check inconclusive`. The default tolerance is 1 s, and `live` may exceed the nodes' own limit only by that. The auditor models amendments, leverage and isolated margin.
From version 3 it recomputes the end of each block (`liquidator.cpp`): the order of accounts, slices, the fund, bad debt, rankings and the orders that fire meanwhile. `client_order_id_too_old` is accepted for fewer ids.

**Still open.** Ties break by the order of registration, and a backlog by review levels and that order. No history holds it, so an exact copy of those rules is impossible. There the auditor follows the updates,
checks only what holds in any order, and counts the fills as `liquidation_fills_not_recomputed`. `ScriptedChain.KnownIssueT8TiedLiquidationsAreNotRecomputed` is expected to fail.

**Tests.** `PlantedTrade.*` plants eight violations, each beside its honest run. Also `AuditTest.OverdrawnFundOrBudgetIsFound`, `NeedlessDeleveragingIsFound`, `ChecksSeveralRunsOnOneChainAndSaysWhenAHistoryIsMissing`,
a planted age that is 2 s too low and a `live` at 3 s. The auditor agreed with the exchange on 2,000 seeds of 500 random blocks.

**Cost.** A check of a chain on which unrecorded clients changed a result fails, where it used to pass in part.

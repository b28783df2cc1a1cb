# T8: the audit could pass a wrong result

**Found by** a review of the checkers (a model). Without `--strict`, one unknown envelope turned a wrong fill into exit code 0. Ages could be understated by 5 s. Amendments, isolated margin, the
insurance fund and deleveraging were not checked.

**Cause.** A difference after a missing input was only a note. One tolerance served both for clocks and for the age at which a node must stop saying `live`.

**Fix.** Such a check exits with 1 and says `check inconclusive`. The default tolerance is 1 s, and `live` may exceed the nodes' own limit only by that. The auditor models amendments, leverage and isolated margin.
`client_order_id_too_old` is accepted for fewer ids.

A first version of the liquidation check followed the updates after a tie or in a backlog, counted those fills and exited with 0. It assumed that no history gives the order of registration. But a devnet registers
its traders in index order, and its funding records any other order that it sees. Review levels follow from that order and the fills. So the auditor models the levels, both queues, the rankings, deferred cancels,
waiting switches and every limit of a block, in all protocol versions. It reads no size or price from an update, and the code that did is deleted.

**Tests.** `PlantedTrade.*` plants 14 violations, each beside its honest run, among them ties in the wrong order, which used to pass. `AuditTest.TurnThatIsPostponedInABacklogIsFound` plants one in the third
block of a cascade. Also `OverdrawnFundOrBudgetIsFound`, `ChecksSeveralRunsOnOneChainAndSaysWhenAHistoryIsMissing`, a planted age that is 2 s too low and a `live` at 3 s.
`RecomputesEveryFillOfCascadesThatExceedTheLimitsOfABlock` compares the auditor with the exchange. `tests/audit/registration_order.test.js` fails a true history under a false order of
registration. No test makes a devnet register out of order.

A cascade of 10,000 traders on 21 validators passed the strict check, with 5,917 liquidation fills recomputed. It ran on two cores, with 250 ms blocks, 220 orders a second and no proofs.

**Cost.** A check of a chain on which unrecorded clients changed a result fails, where it used to pass in part.

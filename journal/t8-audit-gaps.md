# T8: the audit could pass a wrong result

**Found by** a review of the checkers (a model). Without `--strict`, one unknown envelope turned a wrong fill into exit code 0. Ages could be understated by 5 s. Amendments, isolated margin, the
insurance fund and deleveraging were not checked.

**Cause.** A difference after a missing input was only a note. One tolerance served both for clocks and for the age at which a node must stop saying `live`.

**Fix.** Such a check exits with 1 and says `check inconclusive`. The default tolerance is 1 s, apart from the limit for `live`. From version 3, the fund's payments toward liquidations must stay
within its income and each market's budget. Each deleveraging must close a group below two-thirds of its maintenance margin.

**Still open.** The auditor has no `AmendOrder` or isolated margin. The load sends neither, and a history that holds one fails to decode, so it cannot pass. The deleveraging ranking and the
fund's share of write-offs are unchecked too. The exchange's naive model covers all four, in unit tests only.

**Tests.** `AuditTest.OverdrawnFundOrBudgetIsFound`, `NeedlessDeleveragingIsFound`, `ChecksSeveralRunsOnOneChainAndSaysWhenAHistoryIsMissing`, and a planted age that is 2 s too low.
`KnownIssueT8AmendmentsAndIsolatedMarginAreNotAudited` is expected to fail. The auditor agreed with the exchange on 1,500 seeds of 500 random blocks.

**Cost.** A check of a chain on which unrecorded clients changed a result fails, where it used to pass in part.

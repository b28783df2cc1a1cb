# X14: quotes were refused far below the quota

**Found by** an independent tester (a model). After two cancel-alls of 4,000 orders, hundreds of a maker's 8,000 new quotes got `account_quota`.

**Cause.** The ingress charges an action in advance, at the lesser of the account's work per action in its last two blocks. That was 4,001 here.

**Fix.** The part of the estimate above 1 per action comes from a budget, which a block refills to twice its own work. A steady flow of expensive actions is estimated as before.
Leaving cancel-alls out of the estimate was rejected, because two large sweeps would do the same.

**Failed attempt.** Setting the budget to twice the last block's work, and discarding the rest. A sender of expensive actions then got 463,000 work units a second against a quota of
400,000, and `QuotaFollowsCollateralAndWorkOverAllValidators` failed.

**Test.** `CreditLedgerTest.TwoCancelAllsDoNotSetThePriceOfLaterQuotes`. The tester's script passes.

**Cost.** Eight bytes per active account.

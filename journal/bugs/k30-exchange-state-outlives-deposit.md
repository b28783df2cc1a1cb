# K30: state and rights outlive the deposit that paid for them (open in part)

**Found by** the project's review of [work and collateral](../decisions/work-and-collateral.md). One deposit, withdrawn and deposited again, gave any number of accounts a permanent record, 16 orders of each kind and the admission floor.

**Cause.** Any positive collateral backed 16 entries, a withdrawal need not leave it, and the floor was for every account that ever had collateral.

**Fix.** In version 3 the check of every 1,024 blocks cancels the orders of an account with no position ([X35](x35-withdrawal-cancels-stops.md)) and less than 1 USD. On every version the floor needs 1 USD, and ends 12,000 blocks after the account last had it. A validator's
restart begins that period again.

**Tests.** `RetainedState.OrdersDoNotOutliveTheirDeposit`, which shows the fault under version 2, and `CreditLedgerTest.FloorDoesNotOutliveItsDeposit`.

**Cost.** Such an account loses its orders, and later shares the allowance of unfunded accounts.

**The unfunded slots** can be used up, but that locks nobody out: an account with a deposit registers past the limit, and an unfunded one cannot trade. `deposit_required` says so.

**The record is open.** The chain cannot tell a recycled deposit from a new trader's. If every depositor may register and withdraw everything, and an account's used ids stay refused for ever, the number of
records has no bound. Only a fee or a locked balance would give one, and either takes honest traders' money. An emptied account also keeps its logins, streams and revocations, which its owner needs to
revoke a stolen key. `Work.KnownIssueK30RecycledDepositLeavesAccountRecords` is expected to fail.

# K30, in the exchange: state outlives the deposit that paid for it (open)

**Found by** the project's review of [work and collateral](work-and-collateral.md). One deposit, withdrawn and deposited again, gives any number of accounts a permanent record and
up to 16 trigger orders each.

**Cause.** Any positive collateral backs 16 entries of each kind, a withdrawal need not leave it, and no account is ever removed.

**No fix was tried.** Cancelling an empty account's orders would leave them to an account that keeps one micro-USD. Removing an account would let its used order ids and stealth addresses
repeat. A fix needs a minimum balance or a fee. The fix of [X12](x12-client-order-id-reused.md) raised the runs of ids that an empty account keeps from 63 to 576.

**Test.** `Work.KnownIssueK30EmptyAccountKeepsItsOrders` is expected to fail.

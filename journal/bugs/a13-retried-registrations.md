# A13: retried registrations counted as another client's orders

**Found by** a developer (a model), in the runs of [A12](a12-audit-assumes-registration-order.md).

**How it showed.** The audit explained a difference at height 619 with "block 171 holds orders that are in none of the histories". That block was part of the funding.

**Cause.** The audit allowed one registration for each trader, and copies of it. But `devnet fund` signs a dropped registration again, and a block may also carry the dropped one.
The audit kept only the first missing input, so this one hid any other.

**Fix.** `fund` records how many registrations it signed again, in a repeated funding too, and the audit allows that many more. This is an upper bound, because a dropped registration may be in no block.
The audit names the first missing input of each kind: the order of registration, an order and an update.

On 7 validators that shared 3 cores and were paused in turn, funding 40,000 traders took 18,810 retries. Given a false order of registration, the audit blamed unknown orders in block 1505 before the fix, and reports a wrong result after it.

**Tests.** `AuditTest.RetriedRegistrationIsNotAnotherClientsOrder` and `AuditTest.ReportsEachKindOfMissingInput`.

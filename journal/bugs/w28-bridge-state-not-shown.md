# W28: The page hid a held or locked bridge, and kept one bridge's word for the fee

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** Nothing warned before a withdrawal into a locked or held bridge, although it leaves the account at once and cannot be recalled. One bridge that stated a fee of 0 was believed until a reload.
A payment that the token refused, or that the limits had split, was *ready to be paid*.

**Cause.** The page read the fee once from a random bridge, and ignored `is_locked`, `is_held`, `has_failed_transfer` and `paid_micro_usd`.

**Fix.** While the dialog is open, it reads the fee, the lock and the hold from the contract each second, or from a random bridge if it has no wallet. They give a warning and never a refusal, so a dishonest bridge cannot block a withdrawal.

**Test.** `tests/web/wallet_faults.test.js`, the tests named W28. The lock is real, and the hold is a mocked answer. The two with mocks were run before the fix, and failed.

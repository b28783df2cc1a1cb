# G49: a reused name gave its old API key the new account

**Found by** an independent tester (a model), on a devnet. No release had the bug.

**How it showed.** `carol.key` was replaced with another account's key. The error blamed the journal's key, for whose loss the manual says to delete `journal/`. After that, carol's API key reached the other account.

**Cause.** The credentials belonged to the name. Only a sentence of the manual protected the new account.

**Fix.** The credentials record their account ([G48](g48-duplicate-account-wins-after-restart.md)), and a key file of another account is refused.

**Test.** `tests/gateway/gateway_account_isolation.test.js`.

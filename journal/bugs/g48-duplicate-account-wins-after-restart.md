# G48: after a restart, an API key reached another account

**Found by** an independent tester (a model), on a devnet. No release had the bug.

**How it showed.** With a copy of alice's `credentials.toml` in `accounts/aaron`, the running gateway refused `aaron.key`. In 1 of 5 restarts it refused `alice.key`
instead, and alice's API key reached aaron's account. Two copies of `bob.key` under other names gave bob's API key -2015 in 4 of 5 restarts.

**Cause.** Key files open on 16 threads, and the first to register won. Nothing on disk said which name had been served.

**Fix.** Once an account's journal has opened, the gateway records `account` and `name` in its credentials. A scan claims the account id, API key and secret of
every such name before it opens any key file (`AccountClaims`). A claim lasts until the key file is deleted, so it also covers a reload and a key file that does not open.

| Other option | Why not |
|---|---|
| Open in the order of the names | The winner is then fixed, but it need not be the one that was served |
| Open new names after the others | One slow key file would delay every new account, and one that fails would lose its API key |
| Record the account alone | Tried first. A copy of the credentials has the same account, so it still came first by its name |
| Record before the journal opens | Tried first. A wrong key file would bind a directory of release 0.5.0 to the wrong account |

If two names have each been served for one account, at different times, and both key files exist at a start, the first in order is served. Both API keys are that account's.

**Test.** `tests/gateway/gateway_account_isolation.test.js`.

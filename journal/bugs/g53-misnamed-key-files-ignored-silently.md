# G53: the gateway ignored misnamed key files without a message

**Found by** an independent tester (a model), on a devnet. No release had the bug.

**How it showed.** `Upper.KEY`, `notepad.key.txt` and a link `dangling.key` in `accounts_directory` gave no account and no log line.

**Cause.** The scan skipped everything but a regular file with the extension `.key`.

**Fix.** It warns once of each other file that has `.key` in its name and is still there at the next scan. Serving such a file would turn `alice.key.bak` into an account.

**Test.** `tests/gateway/gateway_account_isolation.test.js`.

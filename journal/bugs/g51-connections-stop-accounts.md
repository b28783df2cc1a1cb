# G51: connections without an API key stopped accounts

**Found by** an independent tester (a model), on a devnet. No release had the bug.

**How it showed.** With a limit of 1,024 open files, 1,100 idle connections made alice's next order fail with "Too many open files". Her account stayed stopped after they had closed.

**Cause.** The limit of 16,384 connections ignored `RLIMIT_NOFILE`, and an idle account opens its journal again for each write.

**Fix.** Connections get at most half of the open files.

**Test.** `tests/gateway/gateway_account_isolation.test.js`.

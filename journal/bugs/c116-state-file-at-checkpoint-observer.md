# C116: a `--from-epoch` state file failed at a checkpoint observer, with an error that blamed the observer

**Found by** an independent tester (a model), in the fix for C87.

**Cause.** The first fill in a market is checked by a proof of all earlier epochs. An observer that starts later has none of them, and its empty reply read as `it omitted height 59`.

| Option | Cost |
|---|---|
| Skip the check there | An omitted fill would again go unnoticed, which is C87 |
| **Name the cause, and skip the check only with `--trust-observer`** | One run at an observer with the whole chain, after each first fill in a market |

**Test.** `StatementTest.NamesTheStartOfAnObserverThatCannotProveTheFirstBalance`.

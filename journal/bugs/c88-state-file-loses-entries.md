# C88: a lagging observer removed entries from a state file

**Found by** an independent tester (a model).

**How it showed.** `--prove-complete` against a lagging observer replaced three saved entries by one, and called the result proven complete.

**Cause.** A run that starts its proof again reset the statement, with the height that it compares the observer's against.

**Fix.** The saved height, or the last saved entry's, is the minimum of every run. A statement that was read again replaces the saved one only if it has every saved entry.

**Test.** `StatementTest.ALaggingObserverRemovesNoSavedEntry`.

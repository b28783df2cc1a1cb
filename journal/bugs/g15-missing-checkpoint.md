# G15: A journal without its checkpoint was accepted

**Found by.** An independent tester (a model).

**Symptom.** Trades vanished.

**Cause.** File numbers were not checked.

**Fix.** A missing checkpoint or file of records is an error that names the file and the remedy.

**Test.** `tests/gateway/gateway_journal.test.js`, the last test. It fails on release 0.4.0 and passes with the fix. Also
`RecordJournalTest.RefusesAMissingFile`. The tester's script passes.

**Cost.** The gateway does not start until a person restores or removes the journal.

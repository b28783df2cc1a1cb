# K5: One damaged record dropped the rest of its file

**Found by.** A model, reading the code and the documents' limits.

**Symptom.** Synced orders vanished, with one line in the log.

**Cause.** Any damage was taken for the torn tail of a power loss.

**Fix.** After each sync the journal writes a marker with the synced length. Damage below a marker is an error. In a file of
release 0.4.0, damage before any valid record is. That rule alone was rejected, since a power loss can leave a hole in an
unsynced tail. The market history, which is public data, still skips damage.

**Test.** `tests/gateway/gateway_journal.test.js`, the last test. It fails on release 0.4.0 and passes with the fix.
`RecordJournalTest.RefusesDamageOnlyAmongSyncedRecords` changes every byte in turn. The tester's script passes.

**Cost.** 20 bytes per sync. Release 0.4.0 cannot read the files. The gateway does not start until a person restores or
removes the journal.

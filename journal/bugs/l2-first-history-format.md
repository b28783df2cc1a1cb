# L2: `tuvalo check` refused histories of release 0.1.0

**Found by** a reading of the documents (a model). The changelog of 0.1.0 says that later releases open its data, and 0.4.0 called
such a file "not a history".

**Cause.** The merge of the two history checkers dropped the first format's magic and its sample.

**Fix.** The reader accepts that magic. The format is version 2 without one kind of record, so it needs no other code.

**Test.** `FormatSamplesTest.HistoryOfVersionOneOpens` reads the restored sample. It was not run without the fix, whose absence
rejects the file's first 16 bytes. No audit against a chain of 0.1.0 was run.

**Cost.** None.

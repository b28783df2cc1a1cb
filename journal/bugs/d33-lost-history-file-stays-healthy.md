# D33: a running node that had lost a file of history stayed healthy

**Found by** an independent tester (a model). It removed an old file of outputs from a running validator, which went on answering health 200 and "history from 1". An observer did the same.

**Cause.** `HeightLog::probe_files` wrapped only when its cursor was above the last height. On a live chain a block arrives between two calls, so it made one pass per process. D8's test
had no new blocks.

Reading for the rest of the kind, "what the process believes differs from the disk", found more:

| Gap | Fix |
|---|---|
| The cursor never wrapped | It is a ring over file numbers |
| A probe read a file's first and last height, but records are in the order written, so a truncation could take neither | It checks the whole index: one read of 128 KiB |
| After a truncation of the file being written, new records took the lost offsets, and every index entry looked valid | Each put checks the file's identity and size, and each reopening checks the index |
| A file of another chain has valid checksums | A probe checks the first record against an authentic certificate, and on a mismatch every record of the file |
| A removed `safety` file or log segment stayed open, so synced writes went to an unlinked file | The next write or sync creates a new one |
| An observer's `history_start_height` was a constant | It is the height above the highest gap |
| An observer's history file and RocksDB tables were checked only at a start | Both are probed each second, and set `has_damaged_index`. The history file is rebuilt in place |

**Options for the bound.** `inotify` would be instant, but the simulator cannot run it and it cannot tell the node's own writes from others'. A size and modification time per file cannot tell a restored
backup from damage, and would discard what may be the only copy. Scaling the probe to a pass of 10 minutes takes about 1,000 index reads a second after a year, on the thread that stores blocks. So the
rate stays at 16 files per part and second, and the docs state the pass: 27 s per day of history.

**Not repaired while running.** A lost RocksDB table needs a restart without `index/`, which the log says. A validator does not fetch old bodies, as before. Lost `deposits`, `secrets/` and `retained-keys` are found at the next start.

**Tests.** `LiveStoreTest`, `LostFileTest`, `ForeignFileTest`, `SafetyFile.TheNextWriteRestoresAFileThatWasLostWhileOpen`, `BatchLog.TheNextSyncReplacesASegmentThatWasLostWhileOpen`,
`RepairTest.AFileThatARunningObserverLosesIsReportedAndRepaired` and `RepairTest.ALostTableOfTheIndexIsReported`.

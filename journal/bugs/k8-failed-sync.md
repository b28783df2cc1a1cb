# K8: unwritten pages counted as stored

**Found by** a reading of the documents and the code (a model). A tester showed it: a failed sync, a restart and then a power
loss took bodies that had been served.

**Cause.** Linux marks the pages clean after a failed sync, so the sync at the next start wrote nothing.

**Fix.** A failed sync of the batch log leaves a marker, and the next start copies that segment. The safety file is written
again at each start. The results need nothing, because their manifest follows a successful sync.

**Tests and runs.** `RecordWhoseSyncFailedIsDurableOnceItIsRecovered`, for both files. Each fails with its fix taken out. The
tester's script passes. No real device error was tried.

**Cost.** One segment is copied after such a failure. If even the marker cannot be created, reboot before the restart.

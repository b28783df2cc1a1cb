# D4: a truncated index omitted fills

**Found by** an independent tester (a model). `history` exited with 0 and 4 of 7 entries.

**Cause.** With a truncated manifest RocksDB opens without its newest table, and still applies the log that follows it, which
holds the progress.

**Fix.** Each write replaces a numbered key, so a gap leaves two such keys. Such an index is erased and rebuilt, from stored
results where the upstream lacks them. An index of release 0.4.0 is compared with the output counts once. Counting at every
start was rejected, because it reads the whole index.

**Tests and runs.** `RepairTest.IndexWithATruncatedManifestIsRebuilt`. It fails with the fix taken out.
`EachKindOfDamageToEachFileIsRepairedOrNamed` covers the other files. The tester's script passes.

**Cost.** Two more keys per write. One scan of the tag index, and one pass over the addresses, after the upgrade. Neither was
timed.

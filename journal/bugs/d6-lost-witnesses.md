# D6: a rolling restart lost witnesses

**Found by** an independent tester (a model). Observers lacked witnesses that the validators still held.

**Cause.** The observer skipped a holder for 8 s after one failure, stored the height after 40 ms, and never asked again.

**Fix.** `Repairer`, on its own thread, asks every upstream for what a stored height lacks, and asks again when a failed or
lagging upstream returns. Its scrub finds such heights after a restart. The counters of missing bodies and witnesses count
once every upstream has denied; until then a height shows in `tuvalo_observer_incomplete_heights`.

**Tests and runs.** `RepairTest.WitnessesComeFromAHolderThatReturns`. It fails with the fix taken out. The tester's script
passed five times in a row.

**Cost.** A repaired height is written a second time. What nobody has costs each upstream up to 64 requests a second.

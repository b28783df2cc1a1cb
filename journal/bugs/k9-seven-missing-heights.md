# K9: a live validator once lacked 7 heights

**Found by** a run of the fault test, once, shortly before `480b9ae`. Its logs were not kept.

**Cause.** The test took height 1 as proof of a complete history. At that commit it was none: `Backfill::request_missing` skipped a gap that no peer filled at once, went
on to the lower ones, and returned to it in a later pass. `live` never depended on the history. So a correct validator could be live, hold height 1 and lack higher ones. The 8 later
runs, which waited for every height, passed. Without the logs I cannot show that this run had that cause.

**Fix.** The product's fault was that nothing reported the gap. `df7f1ae` added `is_backfilling` and `missing_history_blocks`, and D3, D8 and K22 removed the ways found in which
those were wrong.

**Tests and runs.** `HistoryTest.HeightOneCanArriveBeforeAHigherGapWhichIsReportedUntilItIsFilled` produces the symptom: caught up, with height 1, and 7 heights missing. It requires that
they are reported, and filled when their holder returns. `StoredData/DamagedFile` requires every height after each kind of damage to each file.

**Cost.** None.

# K9: a live validator once lacked 7 heights

**Found by** a run of the fault test. It was seen once, before the backfill was rewritten.

**Cause.** Not established, and not reproduced. That test waited only for height 1, and `live` has never meant that the
history is complete. The backfill skips a gap that no peer can fill at once, so height 1 can arrive before a higher gap.

**Fix.** None of its own. D3, D8 and K22 remove the ways found in which `is_backfilling` could be false with heights missing
that a peer holds.

**Tests and runs.** `StoredData/DamagedFile` requires every height after each kind of damage to each file.

**Cost.** None.

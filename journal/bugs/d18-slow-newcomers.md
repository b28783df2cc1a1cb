# D18: newcomers did not catch up at a low serving rate

**Found by** an independent tester (a model). At 400 kB/s, four newcomers were not healthy after 240 s in 4 of 8 runs.

**Cause.** From the code, not from a trace of those runs: every reply was charged at least 16 KiB, so a server gave 24
replies a second to all peers, and the chain makes 20 blocks. A reply of account updates is charged 2 MiB, and held up every
other reply for 5 s.

**Fix.** The least charge is 1 KiB or 122 microseconds. Requests for history have their own queue, with one per peer, and
while their bytes are paid off other requests keep half of the rate.

**Tests and runs.** `HistoryTest.LowServingRateStillCarriesMoreBlocksThanTheChainMakes`. It fails with the fix taken out. The
tester's scenario passed five times in a row.

**Cost.** None at the default rate.

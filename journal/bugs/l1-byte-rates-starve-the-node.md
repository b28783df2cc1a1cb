# L1: byte rates near zero were accepted

**Found by** an independent tester (a model), as a lead.

**Symptom.** With `lanes.max_direct_bytes_per_second` at 0 or 1,000, four validators refused 41-58% of 100 orders/s. With
`max_served_bytes_per_second = 1`, a restarted validator was not healthy after 8 s, as it was in every other run.

**Cause.** The first setting had no lower bound, and the second had 1. The lane's room for undelivered orders follows from the
first, and the delay of each reply to a peer from the second.

**Fix.** At 100,000, the same runs refuse nothing and catch up. That is the minimum of the first. The minimum of the second is only 1,000,
which is still too slow for a real chain, because `RecoveryTest.EitherSideKilledDuringASnapshotDownload` needs that rate to hold a download in progress.

**Other settings.** The same run, with a kill and a restart, had each timer of `validator.toml` at or near 0 and at 10 s or far
more, and each byte limit and the update retention at 2^63 - 1. Every order was answered and the validator came back. One run, with
`step_interval_ms = 1e9`, refused 20 of 600 on busy cores, and was not repeated. Those bounds are unchanged.

**Test.** `ConfigFileTest.RefusesByteRatesThatStarveTheNode`. The unfixed program accepted 0 and 1 in the runs above.

**Cost.** A file with a lower value no longer starts.

# K54: an observer with verify_proofs stops 150 ms from the validators

**Found by** an independent tester (a model), on real processes. With a backlog of 10,000 orders it never got the witnesses.

**Cause.** A request for up to 4 MiB of witnesses had 500 ms in all, and each retry began a new connection in slow start.

**Fix.** As for [K48](k48-observer-never-catches-up.md): the 500 ms now bound only a silence, plus two round trips. Once every upstream has failed, witnesses get the full timeout.
Each upstream has one client and connection, in place of one for each timeout.

**Test.** `SlowUpstreamTest.CatchesUpAlthoughResultsBodiesAndWitnessesEachOutlastTheTimeout`.

**Cost.** None measured.

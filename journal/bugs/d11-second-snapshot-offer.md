# D11: a reachable quorum stayed halted

**Found by** an independent tester (a model). One member had lost its snapshots, and another was behind the retained bodies.

**Cause.** A snapshot needs offers from more than a third of stake, and only one validator had any. The rule is right: no
result commits to the state, so one peer could forge it.

**Fix.** A validator keeps its snapshots' manifest hashes in a separate file, and takes a snapshot with such a hash from a
single peer. It then offers it too.

**Tests and runs.** `SnapshotTest.OwnLostSnapshotIsDownloadedFromOnePeer`. It fails with the fix taken out. The tester's
script passes.

**Cost.** One small file per snapshot. If that file is lost too, only the signatures of D20 end the halt.

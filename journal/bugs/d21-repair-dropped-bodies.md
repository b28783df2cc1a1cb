# D21: a repaired block record had no bodies

**Found by** an independent tester (a model). After an observer had lost and repaired `results/`, `/v1/raw/blocks` answered
404.

**Cause.** The repair wrote the record without the locations of its bodies.

**Fix.** Such a height goes to the `Repairer` of D6 at once.

**Tests and runs.** `RepairTest.RepairedBlockRecordsGetTheirBodiesAtOnce`. It fails with the fix taken out. The tester's
script passes.

**Cost.** The bodies are fetched again. If no upstream has them, they stay on the disk but are not served.

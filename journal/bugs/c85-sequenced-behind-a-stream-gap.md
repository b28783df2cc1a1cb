# C85: a sequenced order waited behind a gap in its stream

**Found by** an independent tester (a model).

**How it showed.** An order was reported as sequenced and then waited three blocks for an earlier action that had expired in transit. A later order of another trader took its fill.

**Cause.** Sequencing looked only at the open round. Also, the outcome of a cancel sequenced the rest of its bundle, which may still be waiting.

**Fix.** Both SDKs hold a promise until each awaited action is promised for the same round, or is passed by an outcome (`StreamCoverage`). A direct client also counts the second leader's promises. An outcome sequences only its own order.
[The decision](../decisions/sequenced-meaning.md) has the options and the cost.

**Test.** `tests/scenarios/stream-coverage.txt` in both SDKs, `EarlyPromiseTest.OfAnOrderBehindAGapInItsStreamIsNotSequencedUntilItsOutcome`, and "C85" in `sdk-held-promises.test.js`.

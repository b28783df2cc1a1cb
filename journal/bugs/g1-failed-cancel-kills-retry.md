# G1: A failed cancel cancelled the resent order

**Found by.** An independent tester (a model).

**Symptom.** A cancel got -2011 because its order had been refused. The order, sent again, was cancelled before arrival, and
its id then got -4116.

**Cause.** The chain blocks an unused id for 40 blocks after a cancel of it. `had_no_effect` also omitted that refusal.

**Fix.** A resent order waits for the outcome of any cancel of its id, and for the block to end. `cancelled_before_arrival`
counts as no effect. Giving the retry another chain id was rejected, since the equal id is what stops a second execution when
the journal is lost.

**Test.** `tests/gateway/gateway_answers.test.js`, "a failed cancel does not cancel the resent order". It fails on release
0.4.0 and passes with the fix. Both testers' scripts pass.

**Cost.** Such a resend, and the requests behind it, wait up to 2 s.

# C71: a false report of a lost quorum weakened the TypeScript SDK's check for a lag

**Found by** an independent tester (a model), who compared the halt rules of the two SDKs.

**Symptom.** A validator that set `is_quorum_lost` in every status, while it showed new blocks, kept all results from the lag monitor for 12 to 36 s. The monitor then had only the wall clock less 1 s. After a move
for a lag it had no estimate at all, so that validator could delay updates beyond the promised 2 s.

**Cause.** The C++ SDK counts the report only while the validator shows no new block. The TypeScript SDK lacked that condition, and the halt rule has no shared scenario.

**Fix.** It has the same condition, and a live status with a new block ends the report's effect.

**Test.** "C71: a false report of a lost quorum ..." in `sdk-heartbeats.test.js` failed before.

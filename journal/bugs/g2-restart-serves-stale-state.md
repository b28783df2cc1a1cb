# G2: A restarted gateway served a cut-off validator's state

**Found by.** An independent tester (a model).

**Symptom.** The position was 0 and a filled order NEW.

**Cause.** Readiness needed only a login without a gap, from any validator.

**Fix.** Reads wait until the client has synchronized with a live validator, has seen a new block, is at or above the journal's
height and has all updates.

**Test.** `tests/gateway/gateway_journal.test.js`, "a gateway that has seen no new block since its start neither confirms nor
denies an order". It fails on release 0.4.0 and passes with the fix. Both testers' scripts pass. In two of five runs on a
heavily loaded machine, the first stopped in its set-up because an order did not execute; see below.

**Cost.** A gateway that starts in a halt answers reads of the account with -1001.

**The script's set-up.** It needs all three remaining validators, and treats any error as its own failure. It passed 20 of 20
runs on three cores. On one shared core it stopped repeatedly, with -1001 in every run that logged the reply. In all but one of
those, blocks had really paused for 0.8 s or more. In that one the client stayed on the cut-off validator for 15 s. No answer
was wrong.

# G2: A restarted gateway served a cut-off validator's state

**Found by.** An independent tester (a model).

**Symptom.** The position was 0 and a filled order NEW.

**Cause.** Readiness needed only a login without a gap, from any validator.

**Fix.** Reads wait until the client has synchronized with a live validator, has seen a new block, is at or above the
journal's height and has all updates.

**Test.** `tests/gateway/gateway_journal.test.js`, "a gateway that has seen no new block since its start neither confirms nor
denies an order". It fails on release 0.4.0 and passes with the fix.
Both testers' scripts pass. In two of five runs on a heavily loaded machine, the first stopped in its set-up because an order
did not execute; that cause was not established.

**Cost.** A gateway that starts in a halt answers reads of the account with -1001.

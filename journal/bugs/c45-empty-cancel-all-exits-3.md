# C45: a cancel-all without open orders exited with 3

**Found by** an independent tester (a model).

**How it showed.** At 80 ms of round trip, 8 of 8 commands said "outcome unknown" of a saved cancel.

**Cause.** [C17](c17-cancel-all-report.md) exits with 3 if the read of the open orders comes after the cancel and the outcome has no event. K13 made that read slower than the 100 ms for which the cancel waits.

**Fix.** The outcome is known, so the command exits with 0. The list is not: no order and a deferred removal look alike. `cancelled_orders` is therefore null, never empty, with a note.
Waiting for the read would delay the cancel by seconds.

**Test.** `tests/terminal-one-validator.test.js`.

**Cost.** A script must expect null.

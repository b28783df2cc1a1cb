# C89: a queued order executed after the host was suspended

**Found by** an independent tester (a model).

**How it showed.** An order with a queue timeout of 10 s executed 41 s after its submission.

**Cause.** Its deadline used `performance.now()`, which stops during a suspension, and the order got a fresh expiry afterwards.

**Fix.** The deadline uses a clock that adds every forward jump of the wall clock. A forward step of the wall clock therefore ends a queued order as `not_sent`, which is the safe side.
The C++ SDK needs no change: it gives an action its expiry within one packet interval, connected or not.

**Test.** "C89" in `sdk-bundle-queue.test.js`.

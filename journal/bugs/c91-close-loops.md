# C91: close() looped for ever once validators had left

**Found by** an independent tester (a model).

**How it showed.** The process used a whole core after `close()`, and never exited.

**Cause.** The loop over validators ended only when its count of failures equalled the size of the set, which had shrunk below that count. It did not test for a stop.

**Fix.** It ends at a stop, and at any count from that size on.

**Test.** "C91" in `sdk-recovery.test.js`.

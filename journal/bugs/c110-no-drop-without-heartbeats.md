# C110: a TypeScript client proved no drop while every validator withheld its heartbeats

**Found by** a developer (a model), when "C8" of `sdk-state.test.js` timed out after 120 s on a loaded machine. On release 0.6.0 it took 13 and 35 s.

**Cause.** A registered light client asked for drop statements only in a stall. It left each validator for the withheld heartbeat, which restarted its periodic check. So it proved the drop only if it happened to see a stall.

**Fix.** It also asks once an order has been expired for 40 blocks, which is over two periods of heartbeats.

**Test.** That test now takes 4 to 6 s, in 11 runs of 11.

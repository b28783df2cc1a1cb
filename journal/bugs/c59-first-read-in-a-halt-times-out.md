# C59: a new TypeScript trader's read timed out in a halt

**Found by** an independent tester (a model), before any release had reads from one validator.

**How it showed.** With three of four validators paused, a trader that had just connected took 7.7 s for `readAccountSummary`, or failed after the default 10 s.
The error then quoted the cause of another read.

**Cause.** A trader that has seen no new block believes one validator's halt only after 5 s. It also needed a connection to that validator at that moment. But the session
leaves a stalled validator after 1 s, and each paused one costs a timeout that doubles. All reads of a trader shared one field for their last failure.

**Fix.** The halt is also believed between connections, if the last validator was left for a stall at the current height. The 5 s count from `connect`, so later reads do not
wait again. Each read keeps its own cause. Eight new traders then read in 5.2 to 6.1 s.

**Test.** "C59" in `sdk-reads.test.js` times out without the fix.

**Limit.** The C++ SDK ends the wait once every other validator has proved unreachable, and takes 1.8 s if they refuse connections. TypeScript always waits the 5 s.

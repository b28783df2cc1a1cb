# T18: a validator had answered the probe before the test silenced it

**Found by** running the process tests with random pauses of each thread. In `sdk-overload.test.js`, a direct trader moved to the second silent validator, in 2 of about 340 runs.

**Cause.** The test was wrong. A trader moves to a validator that answered its last probe. If that probe was already open when the test silenced the two validators,
the second one had answered it, and was the right choice by what the trader knew.

**Fix.** The test repeats with a new trader until only live validators have answered, and then makes the same assertion. It passed 320 runs with pauses, of which one needed a repetition.

# G38: A retry could execute after a cancel of its name had failed

**Found by.** An independent tester (a model), reading the code.

**Cause.** A retry of a pending order waited in the queue without being listed. If the first attempt was then refused, a cancel
of the name got -2011, and the retry was sent afterwards.

**Fix.** Such a retry does not enter the queue. It gets the outcome of the attempt that it met: -4116, or -1001 if that had no
effect.

**Test.** `tests/gateway/gateway_answers.test.js`, "a retry that arrives before its order has an outcome is never sent". It
fails without the fix.

**Cost.** The bot sends it once more, as it already did when the queue was empty.

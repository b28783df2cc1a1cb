# T12: the session cache's concurrency test could see no hit

**Found by** repeating every unit test that starts a thread, 24 at a time on 4 cores. `ConcurrentEvictionNeverReturnsAnotherSessionsContext` failed in 5 of 70 runs.

**Cause.** The test was wrong. It required one hit in a fixed count of steps, so that its check of the hits is not vacuous. By design, every lookup misses while a writer
holds the set. If the first thread is preempted inside a write, the other three finish without a hit, and the first alone cycles through 12 keys in 8 ways, which never hits.

**Fix.** The threads now run at least as many steps, and until there are 10,000 hits, which the test requires. It passed 600 runs under the same load.

# D35: the upgrade steps asked for a feeder check that cannot pass

**Found by** the release's tester (a model), who followed the steps from release 0.5.0 on a running chain.

**Symptom.** In step 3, `tuvalo oracle-feeder --once` exited with 1 on a valid file: `status 400: unknown field "failed_source_count"`. Step 4 did not name the feeder among the processes to stop.

**Cause.** The new feeder sends two counts that the old validator, which still runs in that step, refuses. The changelog had the right order, and the steps did not.

**Fix.** Step 3 names that reply as the sign of a valid file, and step 5 repeats the check. A feeder that retries without the counts was rejected: it would exist only for an old program.

**Test.** None in the repository, since it needs the program of 0.5.0. [The run](../decisions/upgrade-from-0.5.0.md) follows the new steps.

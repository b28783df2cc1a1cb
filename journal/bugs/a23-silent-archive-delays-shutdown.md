# A23: archives that did not answer delayed a validator's exit

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** With two silent servers, the process ended 77 s after SIGTERM, and held its directory's lock meanwhile.

**Cause.** The archiver's thread saw a stop only between steps, and a step makes two requests of 20 s to each archive.

**Fix.** A request runs on a detached thread, as an access to a directory already did, and a stop ends the wait for either.

**Test.** `ArchiverTest.AStopEndsTheWaitForASilentServer`.

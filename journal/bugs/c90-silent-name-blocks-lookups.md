# C90 (partly open): one validator's silent name server blocked a failover

**Found by** an independent tester (a model).

**How it showed.** A TypeScript client needed 17 s to move to a validator whose name resolves at once.

**Cause.** Node.js runs two `getaddrinfo` calls at a time and cannot cancel one. Each retry of the dead name queued another.

**Fix.** A name has one lookup at a time, and its last addresses serve at once while that lookup renews them.

**Open.** Two silent names still delay the first lookup of a third. A resolver of its own would skip the host's name service, such as its hosts file.

**Test.** "C90" in `sdk-recovery.test.js`.

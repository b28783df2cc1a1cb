# K66: epoch proofs are requested again with every status

**Found by** a developer (a model), reading the code for the mistake of [K45](k45-halt-never-ends-on-slow-link.md).

**Cause.** A validator that is behind gets each peer's status every 60 ms, and asked for up to 16 epoch proofs after each. A reply that took 3 s was sent about 50 times by each peer, and the next range waited behind those.

**Fix.** The requests go through `RequestScheduler`, with one pending at each peer.

**Test.** `CatchUpTest.EpochProofsAreNotRequestedAgainWhileTheyArrive`.

**Cost.** A lost request is repeated after 100 ms or more, in place of 60 ms.

# K67: after a pause, a lost request for a block is repeated only after half of the pause

**Found by** a developer (a model), following an independent tester's lead: twice, a halt had outlasted a resumed pause, by 6 and 16 s.

**Cause.** A resumed validator reads the probes that waited in its sockets, and so measures round trips as long as the pause, up to 30 s. They are corrected within a few probes, but consensus had fixed the time of its next request for a missing block
at half of that. The first request is easily lost, because peers have closed the connections. That gives delays of up to 15 s. The two halts were not reproduced, so this is their likely cause and not a proven one.

The lead's other suspect was the silence timeout, to which a dial that waited for the pause added up to 10 s. That is [A22](a22-standby-exits-although-old-host-is-dead.md).

**Fix.** The time of the next request follows the current round trip.

**Test.** `BlockTreeTest`.

**Cost.** None.

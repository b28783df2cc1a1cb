# V64: two validators that dialled each other at once lost both connections

**Found by** the author of flow control (a model), in the simulator's overload tests.

**How it showed.** At the start, two validators stayed unconnected for 1.25 s.

**Cause.** The end with the lower key keeps the connection that it dialled, but did so only until that was confirmed. A greeting on the other connection could arrive later, and replace it,
after the peer had closed that one. Neither end redialled at once if one held a second consensus key: it compared its newest key, and its peer the key in force.

**Fix.** The lower key keeps its connection for half a second after dialling it. Both ends choose who redials by the keys in force.

**Tests.** `PeerMeshTest.PeersThatDialEachOtherAtOnceKeepOneConnection` and `OneEndOfEachLostConnectionRedialsAtOnce`. They were not run against the old code.

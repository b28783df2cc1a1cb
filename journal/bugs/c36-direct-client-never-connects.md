# C36: a direct client whose first choice was down never connected

**Found by** an independent tester (a model).

**How it showed.** With one of four validators down, one gateway start in four answered every request with -1001.

**Cause.** A regression of [V12](v12-tls-rotation-locks-out-clients.md), which added targets to the connector's cycle. The search for a leader link
advanced the same index by the old cycle's length, so attempts alternated between the dead validator and a seed.

**Fix.** That search moves the index only when it finds a link.

**Test.** `DeadFirstChoice.DoesNotKeepADirectClientFromConnecting` fails without the fix. The tester's script passes.

**Cost.** None.

# D12: readers used up the file descriptors

**Found by** an independent tester (a model). 1,100 HTTP readers stopped a validator with a limit of 1,024 files.

**Cause.** The limits on connections ignored the limit on open files.

**Fix.** A node keeps 3,072 descriptors for its stores and peers, and divides the rest among its listeners. It refuses to
start below 4,096.

**Tests and runs.** `tests/node_endpoints.test.js`, which fails on release 0.4.0. The tester's script passes. No test opens
enough connections to reach the lowered limits.

**Cost.** A host with a hard limit below 4,096 must raise it. The peer and sync listeners are not counted, and must be open
only to validators.

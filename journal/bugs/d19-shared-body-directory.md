# D19: a validator pruned a running observer's bodies

**Found by** an independent tester (a model). Both had the same `body_directory`. The observer lost the bodies of 84 of 154
heights.

**Cause.** A validator locked only its data directory.

**Fix.** It locks the directory of its bodies too.

**Tests and runs.** `tests/node_endpoints.test.js`, which fails on release 0.4.0. The tester's script passes.

**Cost.** None. The lock does not protect the bodies of a node that is stopped.

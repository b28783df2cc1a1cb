# D17: a validator that was catching up accepted a credited id

**Found by** an independent tester (a model). Other contents and a retraction got status 200.

**Cause.** The request was checked against no state, or an old one.

**Fix.** `/v1/deposits` answers 503 until the validator has caught up. One that reaches no quorum for 2 s and has replayed
its own disk takes deposits, as any stalled validator does, and reports a conflict later.

**Tests and runs.** `tests/node_endpoints.test.js`, which fails on release 0.4.0. The tester's script passes.

**Cost.** A watcher must retry on 503, also before a new chain has a quorum.

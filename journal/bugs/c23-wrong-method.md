# C23: a wrong method got 404

**Found by** an independent tester (a model). `POST /v1/status` and `GET /v1/records` did.

**Cause.** The handlers matched method and path together, and fell through.

**Fix.** They match the path first, on both listeners of a validator and on an observer.

**Tests and runs.** `tests/node_endpoints.test.js`, which fails on release 0.4.0. The tester's script passes.

**Cost.** None.

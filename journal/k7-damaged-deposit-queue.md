# K7: a damaged deposit queue became an empty one

**Found by** a reading of the documents and the code (a model). A tester showed a deposit with three replies of 200 that was
never credited.

**Cause.** `read_queue` logged the damage and went on. Separately, version 1 kept no contents, so other contents for its ids
could not be told from a repeat.

**Fix.** There are two copies, and each repairs the other. With no intact one, the bytes are kept and health is 503
until the operator has sent the deposits again. Refusing to start was rejected, because it takes a voter away. Once the chain
has left version 1, a request with such an id gets 409. **Still open:** while version 1 runs, it gets 200 with
`unverified_ids`, because that is what every watcher slower than a quorum sees.

**Tests and runs.** `StoredData/DamagedFile`, `tests/node_endpoints.test.js` and `Version1DepositTest`. The first fails with
the fix taken out, and the second on release 0.4.0. The tester's script passes.

**Cost.** Two more syncs per request.

# K7: a damaged deposit queue became an empty one

**Found by** a reading of the documents and the code (a model). A tester showed a deposit with three replies of 200 that was
never credited.

**Cause.** `read_queue` logged the damage and went on. Separately, version 1 kept no contents, so other contents for its ids
could not be told from a repeat.

**Fix.** There are two copies, and each repairs the other. With no intact one, the bytes are kept and health is 503
until the operator has sent the deposits again. Refusing to start was rejected, because it takes a voter away. A request with an id that version 1
credited gets 409. The first fix still gave it 200 while version 1 ran, because every watcher that is slower than a quorum sends
such ids. But this release only finishes version 1's blocks, so it now takes no deposit until they are done (503), as it takes no order.

**Tests and runs.** `StoredData/DamagedFile`, `tests/node_endpoints.test.js` and `Version1DepositTest`. The first fails with
the fix taken out, and the second on release 0.4.0. The tester's script passes. `Version1DepositTest.IdWithUnknownContentsRefusesTheRequestWhileVersion1Runs`
was an expected failure before the second fix. `OperatorEndpoints.DepositsWaitUntilTheChainHasLeftVersion1` has the 503.

**Cost.** Two more syncs per request. Deposits wait for the end of version 1. A conflict with a deposit that release 0.3.0 had queued cannot be
reported, because version 1 keeps no contents.

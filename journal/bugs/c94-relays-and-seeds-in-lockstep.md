# C94: relays and seeds rotated together

**Found by** an independent tester (a model).

**How it showed.** With one of two relays and one of two seeds down, `connect` never tried the pair that worked.

**Cause.** One relay index advanced with every failure, in step with the seeds.

**Fix.** An address that has failed goes through the relays by its own index.

**Test.** "C94" in `sdk-websocket.test.js`.

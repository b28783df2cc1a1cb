# A4: segment requests delayed every other read of an observer

**Found by** an independent tester (a model), on a devnet, at the author's suggestion.

**How it showed.** During 60 requests for a segment of 6 MB, `/v1/blocks/5` took 2.7 s, on three shared cores. One segment took 88 ms alone.

**Cause.** Segments were built on the threads of all other requests, in one queue of 256.

**Fix.** They have two threads and a queue of 64 of their own. Beyond it the answer is 503.

**What remains.** A client that keeps that queue full stops validators that name the observer from pruning. They lose nothing, and alert.

**Test.** `tests/pruning.test.js`, "an observer refuses segment requests beyond its queue, and still answers other reads".

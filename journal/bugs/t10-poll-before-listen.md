# T10: a poll failed on a node that did not listen yet

**Found by** two CI runs, in `tests/key_rotation.test.js`: `fetch failed` in the wait for a verifier after a restart.

**Cause.** `devnet start` returns once the processes exist, as documented. The harness's `waitUntil` ended at the first exception, so each poll
had to catch connection errors itself. Seven did and this one did not. It passed only when the validator bound its port while the command was still starting the later nodes.
A stale keep-alive connection was a wrong guess: the failing request is the test's first to that port.

**Fix.** `waitUntil` retries a refused or reset connection, and gives the last one as the cause of its timeout. Every other exception still ends it, which the
blanket `catch` of the separate polls did not. The gateway tests' `getHeight` returned 0 for a refused connection, which made the next wait for blocks vacuous. It now polls too.

Making `devnet start` wait was rejected: tests and operators also start nodes that must refuse to run, and a listening node is not yet a live one, so callers would still poll.

**Test.** `tests/harness/polling.test.js`.

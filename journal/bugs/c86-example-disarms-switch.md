# C86: the example maker removed its switch after a refused cancel

**Found by** an independent tester (a model).

**How it showed.** A halt during Ctrl-C made the cancel-all expire. The example printed `saved`, removed its dead-man switch and left six quotes.

**Cause.** It took the state `saved` for success, and a saved action may have been refused. It checked neither the first cancel-all nor the renewal of the switch.

**Fix.** One function requires the effect of every such action. A cancel-all is tried five times. If it still fails, the switch stays and the exit code is 1. No ladder is placed without a renewed switch.

**Test.** "C86" in `tests/market_maker.test.js`.

**Cost.** Each cycle of the example waits for the renewal's finality.

# C43: a client's orders got neither an outcome nor a drop (open)

**Found by** the simulator, in seed 9802824 at `6964609`. It was the only failure of the seeds from 9800000 to 9802999.

**How it showed.** 30 expired orders of a C++ client were still unresolved after 20 s on a live chain.

**Cause.** K13's periodic update check had started a round of drop statements for height 1, during a halt in the first seconds. Its set changed, and the round never finished. An account is in one round at a time, and a round
starts again only after four connection timeouts, which the halt had backed off to 8 s each. So no drop could be proved for 32 s. Why validators gave no deciding statement for that round was not traced.
Two wrong guesses came first: K14's search for refusals, and the Byzantine validator that the client used.

**Fix.** None was built. A round should start again when the epoch changes, or when an order expires above its height. The TypeScript SDK was not examined.

**Test.** None yet. The seed shifts with any change.

**Cost.** None.

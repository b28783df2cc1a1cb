# C43: a client's orders got neither an outcome nor a drop (open)

**Found by** the simulator, in seed 9802824 at `6964609`. It was the only failure of the seeds from 9800000 to 9802999.

**How it showed.** After two validators lost power at an epoch change, a C++ client moved to the Byzantine validator, which censors traders and later left the set. 30 of its orders were still unresolved 20 s later, on a
live chain. The client never left that validator. It is the scenario's faulty trader, which also misuses the promise paths.

**Cause.** Not traced. The search for refusals of K14 was suspected, but a trace shows that none started. Whether release 0.4.0 has it is unknown.

**Fix.** None was tried.

**Test.** None. The seed shifts with any change, and a directed test needs the cause.

**Cost.** None.

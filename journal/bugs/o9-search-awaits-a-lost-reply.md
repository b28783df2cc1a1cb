# O9: expired orders waited for a reply that was lost

**Found by** the simulator, in seed 9923956 at `f91c1e8`. It was the only failure of 5,000 seeds.

**How it showed.** 86 expired orders of a C++ client were still unresolved after 20 s on a live chain.

**Cause.** A faulty validator's statement had started [K14](k14-unregistered-refusal.md)'s search for refusals. A power loss then ended the connections that carried two of its requests.
A validator gets one request per account at a time, and each was repeated only after four connection timeouts, which failovers had backed off to 8 s each.
A failed read waited as long. My first guess was that the validators did not answer.

**Fix.** A request belongs to its link, and is repeated on the next. A failed one is repeated after 500 ms. By reading, the TypeScript SDK already did both.

**Tests.** `RefusalSearchTest.RepeatsARequestWhoseConnectionEndedBeforeItsTimeout` and `RepeatsAFailedRequestBeforeItsTimeout` fail without the fix.

**Cost.** A busy validator is asked twice a second per searched account.

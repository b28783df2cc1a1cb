# G39: A gateway that resumed from a pause showed a filled order as open

**Found by.** An independent tester (a model).

**Symptom.** After its host had been frozen for 6 s, the gateway said `live` and gave `NEW` for an order that had filled, for up
to 310 ms.

**Cause.** The client judges the chain as of its last status, until the next is overdue by 10 s. The gateway confirmed its
connection again only when that state changed.

**Fix.** A pause of over 1 s between two ticks also ends the confirmation, so reads wait until validators have shown the latest
block. A request that precedes the next tick sees the pause too.

**Test.** `tests/gateway/gateway_pause.test.js`, which fails without the fix. The tester's script passes.

**Cost.** A round trip to the validators after such a pause.

# G95: a stop that began and fired in a gap is listed with terms that it never had

**Found by** an independent tester (a model), on real processes. Release 0.6.0 has it too. **Open.**

**How it shows.** The gateway lists such an order with `origType` `MARKET` or `LIMIT`, `stopPrice` 0 and `closePosition` false. Neither the chain nor the statement shows a trigger that has fired, so the true answer is null.

**The fix to try.** G78 made the price of an order that is known only from its fills null. These three fields should follow the same flag.

# C44: a distant client's orders all expired

**Found by** an independent tester (a model).

**How it showed.** From about 450 ms of round trip, every terminal command was dropped as `expired`, cancels too. Release 0.4.0 does the same.

**Cause.** The estimate of the current height counted from a result's arrival, and left out its transit and the order's.

**Fix.** Both SDKs add the part above 200 ms of the shortest round trip to their validator. A mean would lengthen orders' lives in an overload.

**Tests.** `DistantClient.*`, and `sdk-distant-client.test.js`.

**Cost.** A validator that delays every reply lengthens its clients' expiries, up to the limit of 40 blocks. That limit also ends the fix at about 1.9 s of round trip.

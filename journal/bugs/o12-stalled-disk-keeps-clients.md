# O12: clients stayed with a validator whose disk had stalled

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** The trader waited 1.6 to 1.9 s and lost orders. With a dead validator it waited 70 ms and lost none.

**Cause.** Such a validator still answers and still obtains promises, but shows no new result. From one connection that looks like a halt, in which a move
gains nothing, so promises excused it for 2 s. Each of its statuses also confirmed the old height as the newest. New orders counted their
expiry from that height, and after about 400 ms they had expired when they were signed.

**Fix.** After 200 ms without a result, a client with unresolved orders asks one other validator for its certificate. A halt shows none that is
higher, so it moves nobody. The interval between such probes doubles, because each costs a light client a handshake. A certificate three blocks ahead proves the lag.

| C++ SDK, once the lag is proven | Longest wait for finality, direct and light | Refusals on quiet lanes beside an overloaded one |
|---|---|---|
| No probe, as before | 773 and 926 ms, and 101 of 2,068 orders lost | 0 |
| Move at once | 213 and 366 ms | 79: a validator on a congested link lagged briefly, and one of its clients moved to the overloaded lane |
| Count expiries from the arrival of the last result, and move after 400 ms | 411 and 560 ms | 320 |
| The same after 500 ms | 521 and 670 ms | 1,348 |
| **The same, unless the validator was refusing the client's orders before it stopped** | 521 and 670 ms | 0 |

The figures are from the simulator, with 7 validators; the last column is `OverloadOf.OneLaneRefusesNothingOnTheQuietLanes/network_with_guards`. The
guess that a longer wait would cure those refusals was wrong. A trace showed that the overloaded validator itself fell behind, and that its clients then took their load to the other lanes.

**Tests.** `StalledDiskTest` in the simulator, and `StalledValidatorTest` of the client.

**The TypeScript SDK** asks after 150 ms. It takes the other validator's certificate as its head and moves at once, unless its validator was refusing its orders. On a devnet whose
validator took 3 s per sync, release 0.5.0 moved after 1,378-1,677 ms and lost 40-71 of about 850 orders, in three runs. It now moves after 166-265 ms and lost none, in three runs on each path.
The simulator runs only the C++ SDK, so the effect of the earlier move on quiet lanes is not measured. Its tests are in `sdk-stale-head.test.js`.

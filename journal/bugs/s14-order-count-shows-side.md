# S14: the public order count shows the side of some orders

**Found by** an independent tester (a model), on real processes of release 0.6.0. **Open.** No fix has been built yet.

**How it shows.** An order with an expiry and two attached prices fills its 32-byte slot exactly if it buys, and takes a second slot if it sells. In a quiet block, `order_count` then gives the side.

**Cause.** Packing drops zero bytes before encryption, so the slot count depends on every field. The side is one instance: the market, the type and the magnitudes show at the same boundary.

| Option, by counting bytes | Removes | Cost |
|---|---|---|
| Pad to the count that a sell would have | The side alone | A rule of version 5, and both SDKs must know the epoch's version, because version 4 takes padding for a malformed bundle |
| Pad to the worst case of side, market and flags | Those fields | The same, and typical stops, which now fit one slot, would show as two |
| Give every order the slots of the largest | All | Three proofs for each order |
| One slot of 96 bytes for every order, with the unused part sent as seeded padding between validators | All | 64 more bytes per order on disk, on top of 160. Envelopes, entries, both SDKs and the audit get a second format until version 4 ends |

Only the last two make the promise true, and the last is the one to build. The first would pass the tester's script and leave the class.

**Test.** `BundleTest.KnownIssueS14TheSlotCountShowsTheSideOfSomeOrders` is expected to fail.

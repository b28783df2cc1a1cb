# K4: a resent order with a hashed or random id executed twice

**Found by** reading the documented limit, and seen as [X12](x12-client-order-id-reused.md) by an independent tester (a model).

**Cause.** An account remembered as few as 32 ids with gaps, and any client's orders evicted them.

**Fix.** In version 3 no id outside 2^62 to 2^63 - 1 is ever accepted twice. Within that range, which the gateway's hashes use, the chain remembers the latest
256 plus one per USD of collateral, up to 16,384, and only ids of that range evict them. The gateway's journal refuses older names.

**Still open.** A hashed id that both have forgotten executes again. No bounded state can refuse every one of unboundedly many hashes and also accept new ones.
The first design closed gaps in this range too. A busy gateway would then have had nearly every new order refused, for good. Ascending ids for the gateway
would have lost the chain's refusal of a name after a restored backup, and would still forget old names. Ids that versions 1 and 2 forgot stay forgotten.

**Tests.** `ClientOrderIds.HashedIdsAreAlwaysAcceptedAndOnlyTheyEvictEachOther` and `RandomIdsAreRefusedRatherThanForgotten`.
`KnownIssueK4OldestHashedIdIsForgotten` is expected to fail.

**Cost.** Up to 20,480 hashed runs per account: 640 KiB of memory, and 320 KiB in a full account read.

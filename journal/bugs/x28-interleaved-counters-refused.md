# X28: the slower of two interleaved counters is refused

**Found by** an independent tester (a model), who attacked the first fixes of version 3. After 251 even ids, 43 of an odd counter's next 50 ids got `client_order_id_too_old`.

**Cause.** The fix of [X12](x12-client-order-id-reused.md) closes the gaps that an ascending sequence skipped, and cannot tell them from another client's future ids.

**Fix.** Before any gap closes, the chain looks for a step that leaves some residues of the recent runs unused (`id_series.cpp`). Each counter's old ids become one series of first, last and step, which says nothing
about the ids in between. So the lag is unlimited, the state is bounded, and no id is forgotten. A series spans the ids of refused orders, so they cost nothing. The earlier claim that any bounded
state fails at some lag holds only for sequences without a step, such as two clocks.

The first attempt took every id within a series' range for a member, whatever its residue, and so forgot the odd ids. The new tests caught it.

**Tests.** `ClientOrderIds.SlowerOfTwoInterleavedCountersKeepsItsIds` (a lag of 50,000) and `InterleavedCountersWithRefusedIdsKeepTheirIds` failed before the change. The latter also passed on 300 seeds for each of its
six layouts. `UsedIds.CountersOfAnyStepAreNeverForgottenInBoundedState` overflows the series. The tester's script passes.

**Cost.** Up to 32 series of 24 bytes per account. Counters with a step need less state than before, so `RetainedState.*` has version 2's bound of 1,500 bytes again.

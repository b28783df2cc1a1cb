# X28: the slower of two interleaved counters is refused (open)

**Found by** an independent tester (a model), who attacked the first fixes of version 3. After 251 even ids, 43 of an odd counter's next 50 ids got `client_order_id_too_old`.

**Cause.** The fix of [X12](x12-client-order-id-reused.md) closes the gaps that an ascending sequence skipped, and cannot tell them from another client's future ids.

**Fix.** None. Any bounded state fails at some lag. Closing gaps only at the collateral limit would allow a lag of thousands, but every client with timestamps would then hold up to 512 KiB. The fix of X12 stays, since a double fill is worse than this refusal. Clients need ranges of their own.

**Test.** `ClientOrderIds.KnownIssueX28SlowerOfTwoInterleavedCountersIsRefused` is expected to fail.

**Cost.** Such a client must move to another range before the vote for version 3.

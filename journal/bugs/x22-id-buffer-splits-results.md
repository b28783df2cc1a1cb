# X22: a resent order split the validators' results after a restart

**Found by** an independent tester (a model), in the unreleased fix of [X12](x12-client-order-id-reused.md). Restarted validators logged a result mismatch, and one stopped on a fork.

**Cause.** An id just below a run with closed gaps becomes uncertain when it joins that run. While it waited in the unencoded buffer it was a duplicate, so only validators that had loaded a snapshot said `client_order_id_too_old`.

**Fix.** Such an id is merged at once. That costs one pass over the account's runs.

**Test.** `UsedIds.DecodingChangesNoStatus`, which failed without the fix. The tester's script passes.

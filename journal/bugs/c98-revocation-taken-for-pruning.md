# C98: a revoked key's refusals were taken for pruning

**Found by** an independent tester (a model).

**How it showed.** A C++ client whose key was revoked for 15 s during a fetch reported its updates as missed, although validators held them all.

**Cause.** The fetch counted every failure but `over_quota` as a validator that lacks the updates.

**Fix.** `not_authorized` is retried like `over_quota`, without a time limit while the client's own validator refuses the key. Expired orders still end as `unknown` meanwhile. The TypeScript SDK closes on a revocation.

**Test.** `PrunedUpdatesTest.AKeyThatIsRefusedForAWhileMissesNoUpdate`.

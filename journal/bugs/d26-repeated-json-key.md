# D26: a repeated JSON key lost a deposit

**Found by** an independent tester (a model). A body with `deposits` twice got status 200, and only the second list was credited.

**Cause.** The JSON parser keeps the last value of a key.

**Fix.** The operator listener refuses a body that has more keys than its parsed value, at any depth. That covers prices too.

**Test.** `FeedRequestsTest.RefusesARepeatedKey`.

**Cost.** Each body is serialized once more.

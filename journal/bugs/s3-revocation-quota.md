# S3: a stolen key got its own revocation refused

**Found by** an independent tester (a model). Four bots used up a small account's quota, floor and shared allowance, and `key revoke` failed.

**Cause.** `RevokeKey` counted as a cancel, and so drew on credit that the trade key could spend.

**Fix.** A `RevokeKey` that the account key has signed has a bucket of its own, 2 a second with a burst of 20, which covers all 16 keys. The ingress admits only actions of the key that
is logged in, so nobody else can spend it. It is exempt from pacing, but still needs room in the lane. One that a trade key signs counts as an order.

**Test.** `CreditLedgerTest.ATradeKeyCannotUseUpTheCreditOfItsRevocation`. The tester's script passes.

**Cost.** Each once-funded account can send 2 more actions a second to each validator.

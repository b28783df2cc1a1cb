# V75: a retired consensus key got the secret of its successor's first epoch

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** A second process with only a stolen key stored the secret of the first epoch after the rotation, and could read an hour of orders.

**Cause.** A deal goes to a validator's index, whose connection has proven the key in force and not the pending one. Such a member could also be the dealer.

**Fix.** A member whose key changes neither deals nor is dealt to. The rule of readiness already requires a quorum without it. It asks for the secret after the announcement, when its peers have closed every connection that lacks the new key.

**Cost.** That member gets the secret one round trip after the boundary.

**Test.** `KeyDealerTest.ARetiringKeyNeitherDealsNorIsDealtTheNextSecret`.

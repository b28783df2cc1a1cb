# V68: validators that had not moved to their new addresses halted the chain

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** Three firms announced new addresses, which came into force one epoch after another. Two of them then restarted in place, and no quorum could connect.

**Cause.** An unmoved validator votes on over its old connections, so it is present, and counts as ready for the next change. Once those connections close, everyone dials an address where nobody listens.

**Fix.** While a peer does not answer, the mesh also dials its last four former addresses in turn. The consensus key authenticates the peer at any address. So a present validator is reachable, as the rule of readiness assumes.

**Rejected.** Counting a validator as ready only at its new address needs a proof on the chain that peers reach it there. It would also wait for version 5, where this works from the install on.

**Test.** `sim.Epochs.ValidatorsThatHaveNotMovedToTheirAddressesInForceReconnect`.

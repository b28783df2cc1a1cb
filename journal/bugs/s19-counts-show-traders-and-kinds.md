# S19: counts showed the number of traders, an action's kind and bundle counts (partly open)

**Found by** an independent tester (a model).

| Leak | Cause | State |
|---|---|---|
| A reader of the public `/metrics` told one bundle of 64 orders from 64 bundles | `tuvalo_verification_capacity` is an unrounded average of the time per order, and a bundle has one signature | Fixed: only the operator listener has it |
| Any key, even an unregistered one, tells 48 orders of one account from those of 48 | Its update's Merkle proof has the tree's leaf count, which `compute_update_leaf_count` pads from the number of accounts | Open |
| The same key learns how many earlier actions took two slots, as key changes and large orders do | An outcome's `position` counts actions, and the public `order_count` counts slots | Open |

Rounding the metric would still show each crossing of a step, and only operators need it. With it gone, the tester's reader guesses 12 of 24 trials. That case needs idle cores to show the leak, and was not rerun on release 0.6.0.

The other two change result roots, so they need a protocol version. No fix was tried. The leaf count could be padded from the public order count, at the cost of hashing a leaf for each order. Positions could count slots.

**Tests.** "only the operator listener exports the verification capacity" in `tests/monitoring.test.js`. The two `KnownLeaksTest.KnownIssueS19*` tests are expected to fail.

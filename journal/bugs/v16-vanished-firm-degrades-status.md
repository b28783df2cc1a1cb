# V16: a vanished firm degraded `tuvalo status` for good

## Found by

An independent tester (a model).

## How it showed

After C20's fix, status never exited with 0 again once a jailed firm had lost its operator key. Three documented procedures wait
for that.

## Cause

Every jailed validator counted, and only its own key can remove it.

## Fix

It stays listed, but counts only until it has been absent for `jail_after_blocks` and four epochs.

## Tests

"status is degraded by a voting validator..." in `tests/operator.test.js` checks both sides of the limit. C20's test has epochs of
150 blocks instead of 60, so that its check falls well within the limit. The tester's script passes.

## Cost

Monitoring has about four hours to notice a jailed validator by the exit code.

# V60: `tuvalo status` counted one node for two validators

**Found by** an independent tester (a model), who gave one member the addresses of another and stopped its node.

**How it showed.** `tuvalo status` listed the stopped validator as live and voting, and counted its stake. An operator who relies on that before a restart can take down the quorum.

**Cause.** The command asked each member's HTTP address for `/v1/status`, and the reply did not say whose it was.

**Fix.** The reply has `validator_index`. If it names another validator, the member is `unreachable`, with an error that names both. The reply is unsigned, so this
catches a wrong address, and no member that lies about its own state.

**Test.** "V60" in `tests/key_rotation.test.js` failed before the fix.

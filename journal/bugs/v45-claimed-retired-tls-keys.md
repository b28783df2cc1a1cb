# V45: a member that named others' retired TLS keys halted the chain

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** Two validators had rotated their TLS keys and not restarted yet, which the docs allowed. A member with 5% of stake named both retired keys
in turn. When two others restarted, they took those connections for the member's, and the chain halted with all five nodes running.

**Cause.** A TLS key needed no proof of possession, and `check_new_descriptor` ignored retired keys. Behind that, a validator had two identities that changed
separately. V12, V13, V21 to V23, V27, V29, V35 and K32 came from the same cause, and each of their fixes added a case.

**Fix.** A validator has no TLS key in the chain's state any more: see [one identity per validator](../decisions/one-identity-per-validator.md).

The same attack with a retired *consensus* key needs its secret, because a new consensus key signs its request. With that secret, it still worked on a node
that had not removed the old key from its configuration. Consensus, the ledger, the ingress and the node each chose the node's own key by another rule. All now call
`find_own_member`, which takes the newest key. A dialler applies the same rule to a certificate, so naming the victim's address too displaces no connection.

The first fix changed only one of the four rules, and its test passed on 0.5.0: it had one order of indexes, and waited only for blocks, whose results need a third of stake.

**Tests.** The three tests named "V45" in `tests/key_rotation.test.js` fail on 0.5.0. Two have the tester's stakes, restart validators so that the victim's signatures are needed,
and wait for two epochs. `SingleIdentityTest` covers the state, and `PeerMeshTest.AMemberThatNamesAnothersAddress*` the dialler.

**The tester's script** cannot be set up any more: `stake update` has no `--tls-key`, and `/v1/staking` no `tls_key`. The same holds for the scripts of the
earlier TLS bugs.

# V45: a member that named others' retired TLS keys halted the chain

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** Two validators had rotated their TLS keys and not restarted yet, which the docs allowed. A member with 5% of stake named both retired keys
in turn. When two others restarted, they took those connections for the member's, and the chain halted with all five nodes running.

**Cause.** A TLS key needed no proof of possession, and `check_new_descriptor` ignored retired keys. Behind that, a validator had two identities that changed
separately. V12, V13, V21 to V23, V27, V29, V35 and K32 came from the same cause, and each of their fixes added a case.

**Fix.** A validator has no TLS key in the chain's state any more: see [one identity per validator](../decisions/one-identity-per-validator.md).

The same attack with a retired *consensus* key needs its secret, because a new consensus key signs its request. With that secret, it still worked on a node
that had not removed the old key from its configuration: `find_identity` took the first member that named any of its keys. It now takes the newest key.

**Tests.** In `tests/key_rotation.test.js`, "V45: a validator has no TLS key that another could name" and "V45: a member that names another's present or retired key
cannot halt the chain". Both fail on 0.5.0. The second has the tester's stakes, and restarts validators so that the victim's vote is needed. `SingleIdentityTest` covers the state.

**The tester's script** cannot be set up any more: `stake update` has no `--tls-key`, and `/v1/staking` no `tls_key`. The same holds for the scripts of the
earlier TLS bugs.

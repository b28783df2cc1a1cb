# X86: a revoked key's dead-man switch cancelled the owner's later stop

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A trade-only key set a switch with the scope `all`. After `revoke --cancel-orders` the owner placed a stop, and the switch cancelled it.

**Cause.** A switch belonged to the account, and recorded no key.

**Fix.** A switch stores the first 8 bytes of the key that last set it, and either kind of revocation disarms that key's switches. Disarming all would have left another bot without its switch.

**Test.** `CancelsFirstTest.ARevocationDisarmsOnlyTheSwitchesOfItsKey`.

**Cost.** A switch from before the upgrade has no key until it is set again. No read lists switches.

# T9: tests that needed a fixed port to be free

**Found by** a CI run in which a validator could not listen, and by an independent reviewer (a model) of the [first fix](../decisions/devnet-ports.md).

**Cause.** Only ports that `devnet create` chose itself were reserved. A default devnet could take those of a stopped one that was made with `--base-port` or
`--hosts`. The sample of release 0.3.0 has ports 9300-9320 in its genesis.

**Fix.** Fixed ports are reserved too. Several owners may hold one, because each host of a multi-host devnet creates the same directory. The tests of released
samples run in their own network namespace (`scripts/isolate-network`). Rewriting the sample's ports was not an option: they are part of its chain id.

**Test.** `PortsTest.FixedPortsAreReservedWhileAnyOwnerExists`. It calls a new function, so it cannot run on the old code.

**Cost.** `make test` needs root or user namespaces for those tests.

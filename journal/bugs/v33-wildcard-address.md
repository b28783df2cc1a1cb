# V33: a validator could publish the address 0.0.0.0

**Found by** a model that read the code, and reproduced on real programs. Peers and traders would dial their own hosts.

**Cause.** [C25](c25-descriptor-address.md) checked only the form of an address, and `stake update` also took port 0.

**Fix.** `descriptor`, `genesis assemble` and `stake update` share one check. An existing genesis stays readable.

**Tests.** "V33" in `tests/command-files.test.js`, which fails without the fix.

**Cost.** None.

# C61: a first validator that never sends a heartbeat is kept

**Status: open.** **Found by** an independent tester (a model). It is what remains of [C63](c63-lagging-validator-hides-updates.md).

**How it shows.** Behind a proxy that drops every heartbeat and pushed update, the client reports no failure. Its updates come up to 2.0 s late, by the query of a third
of stake that is meant for unregistered accounts. None is lost. A validator can so make all its new clients poll a third of stake.

**Cause.** Only a heartbeat tells the client that its account is registered, and so owed one.

**A fix** would also take that from a verified update, read or drop statement. About 15 C++ tests of the polling path turn heartbeats off for a registered account, and need an
unregistered one first.

**Test.** "known issue C61" in `sdk-heartbeats.test.js` is expected to fail.

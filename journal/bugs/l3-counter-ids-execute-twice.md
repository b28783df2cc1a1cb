# L3: a gateway order of release 0.3.0 executed twice

**Found by** an independent tester (a model), as a lead.

**Symptom.** On the data sample of 0.3.0 without the gateway's journal, a resent order filled again: a position of 0.002 became
0.004. With the journal, the reply was -4116.

**Cause.** That release numbered orders with a counter, so only its journal ties a name to an id. A new journal trusted every
name whose hash the chain did not have.

**Fix.** On a chain that a release up to 0.4.0 launched, a load of the account looks for ids in that counter's range that the
journal lacks. If there is one, named orders get -1007 until `acknowledgeOutage`.

A journal of 0.3.0 that only lacks its last records replays the missed updates and loads no account, so the order still executed
twice. The same guard is raised when an update accepts an unknown id that continues the journal's own counter.

**Failed attempt.** Looking for a genesis of protocol version 1. A genesis that states none reads as version 2.

**Tests.** `tests/upgrade/previous_release.test.js`: "L3: a new journal does not send an order of release 0.3.0 again" and "L3:
a truncated journal of release 0.3.0 does not send a lost order again". Without its fix, each order was accepted again. By
reading, the reload after a long outage lifted the second case's guard, so only the acknowledgement clears it:
`OutageTest.AReloadDoesNotRecoverTheNameOfALostOrderOfRelease030`, which was not run without that change.

**Cost.** On such a chain, an account with an id from 2^48 to 2^53 that the journal does not list, also another client's, needs
an acknowledgement for a new journal and after each long outage.

A tester found that one terminal order raised the guard. The range ends where that release's counters do, which leaves out about
14 of 15 terminals' ids. The others cannot be told from a counter's. That bound has no test of its own.

# C61: a first validator that never sends a heartbeat was kept

**Found by** an independent tester (a model). It is what remains of [C63](c63-lagging-validator-hides-updates.md).

**How it shows.** Behind a proxy that drops every heartbeat and pushed update, the client reports no failure. Its updates come up to 2.0 s late, by the query of a third
of stake that is meant for unregistered accounts. None is lost. A validator can so make all its new clients poll a third of stake.

**Cause.** Only a heartbeat tells the client that its account is registered, and so owed one.

**Fix.** A status after each login starts a period in which a heartbeat is owed. If none comes, the client asks a third of stake at once. A verified update, a read, or statements
that name an update show that the account is registered, and the client leaves. The rule is one state machine, `HeartbeatMonitor`, with shared scenarios.

Statements of "no update" used to count together with those of an old one, so the faulty validator's own statement could have kept the account in doubt. They are now separate findings.

**A second hole,** found while writing the fix: only a status of the head's height was checked. A validator could push another account's updates and understate its height in every status.
Pushes are now checked too.

**Cost.** One status per connection.

**Tests.** `HeartbeatTest.AFirstValidatorThatNeverSendsAHeartbeatIsLeftWithinTwoSeconds`, `AValidatorThatWithholdsOneAccountAndUnderstatesItsHeightIsLeftWithinTwoSeconds`,
"C61" in `sdk-heartbeats.test.js`, and `tests/scenarios/heartbeat-monitor.txt`.

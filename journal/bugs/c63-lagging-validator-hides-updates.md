# C63: a validator that replayed the chain slowly could hide updates without bound

**Found by** an independent tester (a model), before any release had [heartbeats](../decisions/heartbeats.md).

**How it showed.** Behind a proxy that replayed the true chain slowly, the TypeScript SDK said `live` with an age under 1.6 s, and returned an account that was 233 blocks old.

**Cause.** The checks for a lag and for a withheld heartbeat ran only on a status of the head's height, which the validator chooses. Any age above 500 ms renewed a grace
period. And a new connection owed no heartbeat until it had sent one.

**Fix.** Both SDKs check the age that they themselves report, on every push and status. A lag must last 300 ms, in place of the grace. A status with the certificate of another
height closes the connection. A new connection owes a heartbeat of each account that has ever had one.

**Tests.** `AValidatorThatReplaysTheChainSlowlyIsLeftWhateverItsStatusesSay`, `AValidatorThatUnderstatesAgesHidesAnUpdateForUnderTwoSeconds` and
`ANewValidatorThatSendsNoHeartbeatIsLeft` in `session_heartbeats_test.cpp`. TypeScript has only the shared `tests/scenarios/lag-monitor.txt`.

**Limits.** A validator that admits its lag, or answers no status, is left after about 3 s, and the reported age is true meanwhile. If a client's first validator never sends a
heartbeat, the client keeps it, and polls a third of stake every 2 s.

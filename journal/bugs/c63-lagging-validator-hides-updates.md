# C63: a validator that replayed the chain slowly could hide updates without bound

**Found by** an independent tester (a model), before any release had [heartbeats](../decisions/heartbeats.md).

**How it showed.** Behind a proxy that replayed the true chain slowly, the TypeScript SDK said `live` with an age under 1.6 s, and returned an account that was 233 blocks old.

**Cause.** The checks for a lag and for a withheld heartbeat ran only on a status of the head's height, which the validator chooses. Any age above 500 ms renewed a grace
period. And a new connection owed no heartbeat until it had sent one.

**Fix.** Both SDKs check the age that they themselves report, on every push and status. A lag must last 300 ms, in place of the grace. A status with the certificate of another
height closes the connection. A new connection owes a heartbeat of each account that has ever had one.

**Tests.** `AValidatorThatReplaysTheChainSlowlyIsLeftWhateverItsStatusesSay`, `AValidatorHidesAnUpdateForUnderTwoSecondsWhateverAgeItGives` and
`ANewValidatorThatSendsNoHeartbeatIsLeft` in `session_heartbeats_test.cpp`. TypeScript has only the shared `tests/scenarios/lag-monitor.txt`.

## Second attempt

A validator that admitted its lag, or answered no status, still hid an update for up to 3.4 s. Its stated age excused any lag, and the check ran only when it chose to send.

**Fix.** An age excuses at most 500 ms, and a timer drives the check. So the client leaves after at most 1.8 s by its own clock. The slow replay test now allows 40 blocks, not 70.

**Cost.** A client cannot tell that from a chain that is late as a whole, and then moves once. A client that is itself starved sees a lag everywhere, so the 300 ms of confirmation
double with the other timeouts from the second move on.

**Limit.** After a move with an old head the estimate starts afresh, so two faulty validators in a row can keep a constant lag. The reported age does not show it.

# C60: a validator could withhold the markets from a subscriber for ever

**Found by** an independent tester (a model), before any release had pushes of the markets.

**How it showed.** Behind a proxy that dropped only `ProvenMarkets`, a subscriber was `live` for 10 s without a mark or an error. An honest validator pushed nine changes meanwhile.
A maker would quote on the old mark.

**Cause.** Both SDKs verified each push, and nothing checked that one was due.

**Fix.** Every heartbeat and status carries a result with the markets' hash. `MarketsMonitor` notes the first that differs from the last push, and the client leaves its
validator if no push has covered it 500 ms later. That must hold in block time, which jumps after a halt, and in real time, which jumps while the client's loop is blocked.
An idle client sees a result every 0.9 s, so it moves within 1.8 s. It costs no message.

**Tests.** `HeartbeatTest.AValidatorThatWithholdsTheMarketsIsLeftWithinTwoSeconds`, "C60" in `sdk-heartbeats.test.js`, and `tests/scenarios/markets-monitor.txt` for both SDKs.
Four subscribers and a gateway accused no honest validator through 90 s of kills, halts and 46 epochs.

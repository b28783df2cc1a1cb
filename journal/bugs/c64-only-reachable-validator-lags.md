# C64: a lagging validator disconnected a client that could reach no other

**Found by** an independent tester (a model), in the simulator.

**How it showed.** A client at 300 orders/s could reach one of seven validators, as behind a firewall, and that validator's disk took up to 300 ms for a sync. It was disconnected after
each login, and then tried the six others before it came back. Of 1,845 orders 909 were saved, and the p99 of finality was 5.0 s. A light client had 1,783 saved.

**Cause.** A validator more than 3 blocks behind a quorum [disconnects the subscribers of its leader schedule](../decisions/slow-hosts.md), on the assumption that they are connected to every validator.
Both SDKs subscribed at 20 orders a second, whatever they could reach.

**Fix.** Both SDKs end the subscription while their links to a quorum have failed, and are light meanwhile. A subscriber thus reaches a third of stake, and less than a third can be behind a quorum.
The same run then saves 1,614, exactly as with the validator's rule removed. No other validator tells the client how far the chain is ahead, so some of its orders get too low an expiry, and it still
leaves when one is unanswered. A first version of the test expected every order to be saved, and 1 of 999 was dropped for that reason.

Not chosen: disconnecting only those that subscribed before the lag began. A client that later moved to the lagging validator would stay, and a lag near the threshold begins again and again.

**Tests.** `StalledDiskTest.LaggingValidatorKeepsTheDirectClientThatReachesNoOther` in `sim/stalled_disk_test.cpp`, and "C64" in `sdk/typescript/test/sdk-direct-path.test.js`.

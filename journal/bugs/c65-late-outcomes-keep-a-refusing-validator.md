# C65: late outcomes kept a client on a validator that refused every order

**Found by** an independent tester (a model), in the simulator, while tracing [orders that were dropped without a promise](../decisions/slow-hosts.md).

**How it showed.** One of seven validators had too little processor time, so its results came one by one and ever later. It refused every order for 2.2 s before its client left,
where the manual says 1 s. Direct clients are now disconnected sooner, but light ones are not.

**Cause.** Any outcome ended the streak of refusals, also that of an order which the validator had admitted seconds earlier.

**Fix.** In both SDKs the outcome of a pre-confirmed order no longer ends the streak, which its pre-confirmation had already done.
In seven runs of a light client that stayed this long, 24-35 of about 135 orders were refused before, and 18-23 after.

**The drops without a promise** were reproduced with the disconnection of direct clients removed. An expiry is at most 40 blocks above the client's verified height, and its estimate allows for
at most 1.4 s of lag. So once the validator is about 2 s behind, every new order has already expired. The validator refuses these as `expired`, and leaders do not reply. The refusals of the
orders in flight are lost when the client closes the connection. The next validator's height is past their expiry, so they are not sent again, and are reported dropped, which is true.
We did not confirm on real hosts that this accounts for all such drops.

**Tests.** `StalledDiskTest.LightClientLeavesARefusingValidatorWhoseOutcomesStillArrive` in `sim/stalled_disk_test.cpp`, and "C65" in `sdk/typescript/test/sdk-overload.test.js`.

The simulator's test did not detect the bug: with the fix removed, the longest streak on six seeds was 334 to 800 ms, as it was with the fix. The age of the results makes that client move first.
Its requirement of a streak above 500 ms held on half of the seeds. It now requires a streak and the move, and `ConnectionMonitorTest.LeavesAfterASecondOfRefusals...` checks the rule itself.

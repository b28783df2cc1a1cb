# V38: `tuvalo status` called an old validator set healthy

**Found by** an independent tester (a model). Through a stalled observer it exited with 0, while a newer member was down.

**Cause.** It took the set from the queried node, whatever its epoch.

**Fix.** If that node is not live and a validator reports a later epoch, the set comes from that validator.

**Tests.** "status lists the current validators although the queried node has stalled in an old epoch" in `tests/stale_servers.test.js` fails without the fix. The tester's script passes.

**Cost.** A second round of requests in that case.

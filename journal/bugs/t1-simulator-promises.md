# T1: the simulator judged only the promises that an SDK reported

**Found by** an independent reviewer (a model).

**Cause.** The SDK hid late promises, so the check could not see them, and only an order's first promise was judged.

**Fix.** The check takes every promise from the frames that validators send. An outcome of `skipped` counts as a drop. One case is left out: the client reported a refusal and no promise, and so
told later actions not to wait.

**Tests.** `sim.cluster_seeds`, and three directed tests that hold back some of a light trader's submissions for five blocks or more.
In `LateOrderTest.ALeaderThatIgnoresStreamGapsPromisesOneThatIsSkipped` this check, and no other, reports K1: "was dropped, although block N kept its promise". The same
scenario is clean in `Version2SkipsNoneWhosePromiseIsKept` and `Version3SkipsNoneWhosePromiseIsKept`. A second model wrote the scenario, and read the check.

**Cost.** None in the product.

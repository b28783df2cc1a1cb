# K11: an observer never fetched a missing body again

**Found by** a reading of the documents and the code (a model). A tester showed an observer that lacked bodies which its
second upstream served.

**Cause.** A failed request to another upstream counted as a denial, and nothing looked at a stored height again. With
`verify_proofs`, a height was stored unchecked after 500 ms.

**Fix.** The failure is logged and counted, and the `Repairer` of D6 fetches missing and damaged bodies. With `verify_proofs`
the observer does not pass a height that it cannot check.

**Tests and runs.** `RepairTest.BodiesComeFromAHolderThatReturnsAfterARestart` and
`VerifyingObserverStoresNoHeightWithoutItsBodies`. Each fails with its fix taken out. The tester's script passes.

**Cost.** A verifying observer stops at a height whose bodies or witnesses nobody has, until its operator acts.

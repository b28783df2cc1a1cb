# D8: a lost results file was repaired one read at a time

**Found by** an independent tester (a model). A statement failed 20 times in a row, with health 200.

**Cause.** A read forgot only its own height, and the observer had no scrub.

**Fix.** Damage to one lookup checks the whole file. Validators and observers probe 16 files a second, and observers reread
256 heights. Health is 503 while a result is missing.

**Tests and runs.** `RepairTest.EachKindOfDamageToEachFileIsRepairedOrNamed` and
`ResultStore.OneProbeForgetsEveryHeightOfALostFile`. Both fail with the fix taken out. Both of the tester's scripts pass.

**Cost.** An observer reads up to 50,000 outputs and as many orders a second in the background.

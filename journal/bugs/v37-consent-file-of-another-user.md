# V37: `use-retained-key` was ignored if root had created it

**Found by** an independent tester (a model). The node kept asking for the file, and did not vote.

**Cause.** It opened the file for writing, and took any error for absence.

**Fix.** It looks for the name in the directory.

**Tests.** V25's test in `tests/key_rotation.test.js` uses a file that cannot be opened, and fails without the fix. The tester's script passes.

**Cost.** None.

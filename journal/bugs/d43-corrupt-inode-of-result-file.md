# D43: a corrupt inode under `results/` still stopped a validator

**Found by** an independent tester (a model), on real processes, after the fix of [D37](d37-corrupt-inode-stops-validator.md).

**Cause.** The read forgot the file's heights, and the repair then opened the same inode for writing, where every error is fatal.

**Fix.** The height log renames an empty file over one that cannot be opened, and its scans skip such a file. A corrupt `lock` file still stops the node, which names it: replacing it could let two processes run.

**Test.** `HeightLog.AFileThatCannotBeOpenedIsForgottenAndReplaced`.

# V25: a copied data directory signed with the retained key

**Found by** an independent tester (a model). A firm moved to a new host with only its new keys, and was slashed within 3 s.

**Cause.** [V17](v17-consensus-rotation-steps-halt.md)'s fix took the successor key as proof that no other process runs. A firm's next host has exactly that key.

**Fix.** The key is bound to the boot id and to the directory's device and inode, which its lock gives to one process. A machine id would survive a disk image. Elsewhere the node logs how its operator can release the key.

**Tests.** "a copy of the data directory signs with the retained key only at its operator's request" in `tests/key_rotation.test.js`. It fails with the fix taken out. The tester's script, which failed without the fix, passes.

**Cost.** A firm that replaces its key early and reboots must create one file before its node votes.

# A7: an archive inside a linked data directory was accepted

**Found by** an independent tester (a model), with `tuvalo init`.

**How it showed.** The check that an archive is outside `data_directory` compared the paths as text, so a symbolic link defeated it. Emptying the data directory would then delete the archive too.

**Fix.** The archive is also compared with the resolved `data_directory`. Links in the archive's own path are not followed, because an unresponsive network file system would block the validator's start.

**Test.** `ConfigFileTest.RefusesAnArchiveThatIsAmbiguousOrInTheDataDirectory`.

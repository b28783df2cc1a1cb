# V41: two price sources with one URL were never found frozen

**Found by** an independent tester (a model).

**Cause.** They shared one record of the last change, so each read of the other counted as a change.

**Fix.** The record's key includes the source's headers.

**Tests.** "V41" in `tests/command-files.test.js` fails without the fix. The tester's script passes.

**Cost.** A source with a new API key counts as new.

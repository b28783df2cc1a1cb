# D31: an observer reported damage after a block without outputs

**Found by** a model that read a test's log, and reproduced on real programs with protocol version 2.

**Cause.** An empty record at the start of a file lay past the file's end until a later record extended it. The observer took that for damage, and fetched the height again on each poll.

**Fix.** An empty record needs no bytes of the file.

**Tests.** `Archive.AFirstBlockWithoutOutputsIsNotDamaged` fails without the fix.

**Cost.** None.

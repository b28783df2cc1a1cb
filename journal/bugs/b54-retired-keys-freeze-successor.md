# B54: retired keys of the old contract could freeze its successor

**Found by** an independent tester (a model). After a migration, two firms left and then unlocked the old contract, which they still governed. The new one never paid again, and its own governing set could not repair that.

**Cause.** `payWithdrawals`, and a bridge without `history`, required a locked predecessor for ever.

**Fix.** Only the recovery that opens the successor requires it. A bridge counts the predecessor's payments up to the opening's block, because later ones would count as funds and hide a deficit.

**Limit** (from the code, not run). Retired keys can still pay a withdrawal from the old contract, with their own money. The new one then does not pay it again, but the bridges keep reporting it as `payable`.

**Cost.** One call less for each batch. The predecessor's logs stay in memory during the first scan.

**Tests.** `bridge_contract.test.js`, "a successor opens once its predecessor is locked"; `ContractReaderTest.APredecessorHasNoEffectAfterTheOpening`.

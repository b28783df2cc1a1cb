# G33: An `ACCOUNT_UPDATE` reported a transfer that nobody made

**Found by.** A model, with a copy of the random fault script that checks every `ACCOUNT_UPDATE` against the statement.

**Symptom.** Setting an isolated position's leverage to its present value gave a `MARGIN_TRANSFER` event. Such an event also had
the balance of its own block and the position of a later read, so the next fill's event could take the position back.

**Cause.** The chain's event does not name its action, and the fix of G18 guessed it from the leverage.

**Fix.** The gateway looks up its own action, and keeps each position as of the last update. Another client's unchanged leverage
still gives that event, with true values, since the update does not tell it from a transfer.

**Tests.** `OrderStoreTest.SettingTheSameLeverageIsNoMarginTransfer` and `AMarginTransferHasThePositionOfItsOwnBlock`. Both fail
with the fix taken out.

**Cost.** One position per market in the checkpoint.

# G35: A restored gateway gives trades lower ids (open in part)

**Found by.** An independent tester (a model).

**Symptom.** After a backup, a long outage and a restore, a trade with id 4325377 had id 3080195. `userTrades` from the old
cursor was empty, although a new trade followed.

**Cause.** Ids are a count that jumps at each gap, and a restored journal cannot know where the lost one jumped.

**Fixed.** Such a `fromId` gets -1007, so no fill is missed silently. Test:
`RestoredJournalTest.RecognizesATradeIdOfTheLostJournal`. The tester's script expects the page, and so still reports the bug.

**Cost.** A bot with such a cursor must reread its trades by time.

**Still open.** Those trades and incomes have other ids than before, so a bot that rereads by time and matches by id counts them
twice. Expected to fail: `RestoredJournalTest.KnownIssueG35ATradeGetsAnotherId`.

**Why.** The same backup and chain can follow a lost journal with a jump or without one, so no numbering at the restore matches
both. Ids would have to follow from the chain alone. Ids from the height and the index are not consecutive, and fault checkers
rely on consecutive ids to find a stream's gaps. Consecutive ones need a count of fills in each account update, which is a new
hashed format in both SDKs. Neither was built. Translating the cursor is ambiguous after 65,536 trades.

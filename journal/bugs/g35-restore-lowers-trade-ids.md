# G35: A restored gateway gave trades other ids

**Found by.** An independent tester (a model).

**Symptom.** After a backup, a long outage and a restore, a trade with id 4325377 had id 3080195. `userTrades` from the old
cursor was empty, and a bot that matched by id counted the trade twice.

**Cause.** Ids were a count that jumped at each gap, and a restored journal cannot know where the lost one jumped.

**Fix.** Ids follow from the chain alone (`gateway/row_ids.hpp`). An income's id, and a trade's before version 3, come from the
height and the note's index in the account's update. From version 3 the chain counts each account's fills, an update has the
number of its first fill, and a trade's id is 2^52 plus that number. Recovery counts the statement's fills from the first epoch
of version 3. A journal record marks where the counters of earlier releases end, so their rows replay with the same ids.

**Other designs.**

- A first fix only answered such a cursor with -1007, which left the double count.
- Ids from the height alone are not consecutive, and bots and fault checkers find a stream's gaps by consecutive ids.
- Counting the statement's fills at each start would stop the gateway whenever its observer is down or not configured.

**What no fix can do.** An id of release 0.4.0 exists only in its journal: that release counted the trades that it saw, and
recorded neither what it skipped nor when it stopped. The same backup and chain fit lost journals that gave one id to different
trades, so continuing the count could make an id name two trades. Rows that such a backup lacks get the chain's ids, and a
cursor from them gets -1007. The upgrade steps ask for a backup at the install.

**Tests.** `tests/gateway/gateway_restore.test.js`, on versions 2 and 3, fails without the fix. Also `RowIdsTest`, for every
position of a gap, `FillNumbers` and `sdk-fill-numbers.test.js`.

**Cost.** 8 bytes per account in a snapshot, and per update with a fill, and a change of version 3's update format in both SDKs.
Trade ids are not consecutive before version 3. More than 2^17 notes of one account in one block carry into the next blocks'
ids, and a journal that resumes in those blocks would number them differently.

## Renumbering after a restore, checked again

A tester's lead said that trades can still get other ids. For rows that release 0.5.0 or later numbered, no way was found: the verifier
keeps every epoch, so the count of fills starts at the same one, and `gateway_new_journal.test.js` compares the ids of three trades and their incomes across a deleted journal.

For ids of release 0.4.0 there was one. `is_lost_trade_id` knew the limit of the counted ids only from the journal, so a deleted journal took `fromId=57` for a
cursor before all trades. Once [G43](g43-new-journal-omits-earlier-rows.md) recovers the past, that would have returned every trade again under its new id. If the account traded before
protocol version 3, a cursor between 1 and its first trade now gets -1007. Test: `CompletenessTest.ANewJournalRefusesACursorThatRelease040MayHaveGiven`.

# X83: one owner's fired stops delayed another trader's

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** 160 sub-accounts with 256 stops that could not fill delayed a remainder by 40 blocks, which cost 4,048 USD.

**Cause.** One queue in order of arrival served 1,024 retries per block.

**Fix.** The queue is by deadline: the height plus 100,000 USD x the account's trigger orders / the position's notional. A block still makes 1,024 attempts, so the deadlines matter only in a backlog. Dividing a position among accounts or orders gains no attempts, and about 100 million USD of waiting notional fill the budget.

**Test.** `ForcedClose.SmallFiredStopsDelayNoLargeOne`. The case fills in the block of the bid.

**Cost.** In a backlog, a stop of 100 USD can wait 1,000 blocks. Each fired order adds 8 bytes to a snapshot.

# X71: a change of an entry ignored its attached orders

**Found by** an independent tester (a model), through the gateway.

**How it showed.** A buy at 99,000 with a stop-loss at 98,000 was moved to 97,000 and doubled. The change was accepted, although a new order with those terms is refused:
its fill would be closed in the same block, at the cost of the spread and the fees. The attached orders were still listed with the old size.

**Cause.** A resting order does not record that it is an entry, and only placement looked for attachments.

**Fix.** A change looks them up if the account has trigger orders. While they wait for a fill, a new price passes the check of a new entry, and they take the new size.
A change of the size alone is never refused for them.

**Tests.** `AttachedOrders.AChangeCannotMoveTheEntryPastThem` and `FollowTheSizeOfAChangedEntryUntilItFills`.

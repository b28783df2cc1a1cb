# X18: one account's withdrawals of 1 USD got everyone else's refused

**Found by** an independent tester (a model). During bursts of 4,200 withdrawals from one account, 30 of another's 80 got `withdrawal_queue_full`.

**Cause.** One first-come queue of 4,096 entries per 40 blocks served all traders and operators.

**Fix.** In version 3 only the first half is first-come. After that, an account's limit falls with the free space, so the account that holds the most is refused first.
Many small accounts could still fill that part, so an amount that doubles every 128 entries is also admitted. The last 128 entries are for operators.

**Tests.** `WithdrawalQueue.OneAccountCannotFillIt`, which shows the refusal under version 2, and `ManyAccountsLeaveRoomForLargeAmountsAndForOperators`. The tester's script passes.

**Cost.** One account gets 2,048 withdrawals of 1 USD per 40 blocks instead of 4,096. About 140 funded accounts together can still get withdrawals under 4,096 USD refused.

## Protocol version 5

An independent tester (a model) showed that cost: 170 sub-accounts with withdrawals of 1 USD got one of 4,000 refused. The entries of small accounts had raised the amount that the rest of the queue required.
The last 512 entries of traders, which small withdrawals cannot reach, now have their own scale, from 2 USD and doubling every 32 entries. So refusing an amount takes withdrawals of about 32 times as much in every 40 blocks.

**Test.** `WithdrawalQueue.SmallWithdrawalsOfManyAccountsRefuseNoLargerOne`.

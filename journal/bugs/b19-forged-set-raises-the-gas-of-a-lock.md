# B19: a forged set dictated the gas of every lock and hold

**Found by** an independent tester (a model), by reading the relayer. It then handed a devnet's contract over to 256 members that repeat the honest keys with a stake of 1 each.
The bridges' lock took 4,554,425 gas instead of 59,813.

**Cause.** Any of the contract's sets can lock or hold, and the relayer used the newest one for which it had enough signatures. A thief writes the newest one. At 76 times the expected cost,
a relayer's balance may not pay for the lock, or runs out while it renews holds, and the forged checkpoint is then paid.

**Fix.** The relayer sends the shortest call that any set allows. The honest set is always a candidate, so a forged one can only lower the cost.

**Test.** `bridge_theft.test.js`, "by a set that makes a lock costly".

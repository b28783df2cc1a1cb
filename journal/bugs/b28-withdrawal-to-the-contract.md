# B28: a withdrawal to the contract's own address is never paid (open)

**Found by** an independent tester (a model). `tuvalo withdraw 500 --destination CONTRACT` was debited, and stayed `payable`.

**Cause.** The contract counts a transfer only if its balance falls. The chain and the terminal do not know the contract's address. The page does, and refuses it.

**Why it is open.** Marking it paid in the contract would hide the loss. A refund is impossible, because a leaf names no account. The fix is a refusal on the chain, which needs the address in a new signed record of the bridges.

**Tests.** `bridge_contract.test.js`, "a withdrawal to the contract itself is settled", which is expected to fail.

# T2: `tuvalo check` could not see K1

**Found by** an independent reviewer (a model).

**Cause.** An order that a block carried counted as saved, whatever became of it. A promise for the block at exactly the expiry height was excused.

**Fix.** A carried order that was dropped or skipped violates P3, and a promise binds up to and including the expiry height.

Without bodies, the audit dates an order by its outcome. The longer wait of [version 3](k1-stream-wait.md) first made that bound 41 blocks for every order, and the planted violation went unseen. Now only
an order that had a missing predecessor gets the wait, and any other one block. The plant without bodies marks its order as awaiting nothing.

**Tests.** `PreconfirmationCounter.*` plants both violations.

**Cost.** None in the product.

# T2: `tuvalo check` could not see K1

**Found by** an independent reviewer (a model).

**Cause.** An order that a block carried counted as saved, whatever became of it. A promise for the block at exactly the expiry height was excused.

**Fix.** A carried order that was dropped or skipped violates P3, and a promise binds up to and including the expiry height.

Without bodies, the audit dates an order by its outcome. Only an order that had a missing predecessor gets the three blocks of the wait, and any other one block.

**Tests.** `PreconfirmationCounter.FindsACarriedOrderThatDidNotExecute` and `APromiseBindsUpToTheExpiryHeight` plant both violations.

**Cost.** None in the product.

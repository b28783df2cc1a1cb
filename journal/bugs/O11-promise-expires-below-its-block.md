# O11: A leader with a slow disk promised orders that expired below its block

**Found by** an independent tester (a model), who made one of four validators take 3 s per sync under 2,000 orders/s.

**How it showed.** 120 to 216 of 30,000 orders were pre-confirmed and then dropped, although the promised round had a final
block. That block's height was 1 to 6 above their expiry. `tuvalo check --strict` passed.

**Cause.** The ingress estimated its block's height as the finalized height plus its position in the leader schedule. A validator that waits
for a sync finalizes nothing, and goes on leading, so the estimate fell behind. The audit and the simulator both excused a promised order that
expired below the promised round's block, so neither could see it.

**Fix.** The leader already has a true bound: the reservation's `max_height`, from certificates and proposals. It does not propose above a bound under
which a promise may have left. The estimate is deleted, and one predicate, `ReplyQueue::can_execute`, now compares the expiry with that bound. It runs when an
order arrives, and again when its reply leaves, because the bound can rise while the reply waits.

Reading the rule from the other end gave a second case. An ingress admits an expiry up to 48 blocks ahead, to allow for its own lag, but a block executes only those up to 40 ahead.
A leader could so promise an order that its block carried without effect. It now promises only an expiry within 40 of the next height. The SDKs sign no such order.

Both excuses are gone. The audit retires an order at its expiry, which can precede the promised round, so it now keeps such an order until the chain reaches that round.
On one history from validators of 0.5.0, that release's audit passed, and this one reported 120 violations: the number that the tester's script counted.

**Tests.** Each failed before the fix.

- `sim`: `SlowLeaderTest.PromisesNoOrderThatExpiresBelowItsBlock`.
- `ingress`: `PromisesNoOrderThatExpiresBelowItsBlock`, `PromisesNoOrderWhoseExpiryIsTooFarForTheNextBlock` and `AWaitingPromiseIsDiscardedWhenItsBlockMayExceedTheExpiry`.
  The first used to set up the estimate, and now sets up a reservation.
- `audit`: `PreconfirmationCounter.APromiseBindsWhateverTheExpiryHeight`, whose predecessor asserted the excuse.

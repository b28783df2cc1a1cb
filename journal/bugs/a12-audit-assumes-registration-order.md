# A12: the audit assumed the order of registration on another host

**Found by** a developer (a model), in two runs with faults on separate hosts.

**How it showed.** With 40,000 traders, `tuvalo check --strict` recomputed over 2 million orders and then differed in the cascade's crash: in a liquidation fill in one run, and in a deleveraging fill in the other.
All nodes agreed on all blocks. The message blamed orders that no history held, which was [A13](a13-retried-registrations.md).

**Cause.** The account index breaks ties between liquidations, and the chain need not register the traders in the order in which `devnet fund` sends them.
`fund` wrote any other order to `registration-order`, on its own host only. The audit took an absent file to mean ascending order, and the manual said to run `check` from any host.

Four runs on one machine, each with 40,000 traders and a cascade:

| Funding | With the file | Without it |
|---|---|---|
| 4 validators, no faults. 9,776 traders had another index than their own | Passed | A wrong deleveraging fill |
| 4 validators, paused in turn for 1.9 s | Passed | A wrong liquidation fill |
| 4 validators, paused in turn for 2.5 s | Passed | Passed |
| 7 validators on 3 cores, paused in turn for 2.5 s | Passed | Passed |

The two runs on separate hosts were not audited again with the file, so this cause is inferred for them. Both ran `fund` on one host and `check` on another. A third run with the same load and faults ran both on one host, and passed.

**Fix.** `fund` writes the file for an ascending order too, so an absent file means that the order is unknown. The audit still tries the ascending order, and still fails on a difference.
It then names the file, and no longer calls the result wrong. The manual says which host has the file.

**Not built.** The audit could read each trader's first update from a validator. That needs a login for each trader, and validators that are up and still retain those updates. An audit otherwise needs only an observer.

**Tests.** `ScriptedChain.TiedLiquidationsCannotBeVerifiedWithoutTheOrderOfRegistration`, and the second test of `tests/audit/registration_order.test.js`.

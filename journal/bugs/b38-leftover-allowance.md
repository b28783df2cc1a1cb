# B38: a leftover allowance blocked deposits of USDT

**Found by** an independent tester (a model). A trader approved 100 USD and declined the deposit. Every later approval reverted, on the page and in `contract deposit`.

**Cause.** USDT refuses to change one allowance above zero to another.

**Fix.** Both first approve zero.

**Tests.** `bridge_round_trip.test.js`, "resets a leftover allowance before a deposit"; `wallet_faults.test.js`, "B38".

# C48: `tuvalo positions` called a paused market `trading`

**Found by** an independent tester (a model), after `vote pause`.

**Cause.** A regression of [C39](c39-markets-polling-fills-link.md): the terminal starts from the genesis, and this command printed the default state of those markets.

**Fix.** It reads the markets if there is a position. The other users of a market's state, `markets` and the explanation of a refusal, already did.

**Test.** `tests/terminal-market-state.test.js` fails without the fix.

**Cost.** One more read.

# W42: the page showed a wrong size, reason and market, and no fee

**Found by** an independent tester (a model). A half-filled order of 4 had the size 2. A pause was "the price feed is late". `?market=ethusdc` gave BTC. A first transfer showed no fee.

**Cause.** The chain lists the remaining size, and uses `stale_oracle` for equity that a pause holds. The link was compared exactly, with a silent default. Only the recipient's event has the fee.

**Fix.** The size includes the fills. The refusal names both causes, and the ticket names the paused market. A link matches in any case, or gets a notice. The form and the result state when the fee is due, since the sender cannot learn whether it was.

**Test.** Two named "W42" in `tests/web/positions_and_tabs.test.js`, in Chromium. The fee is in the sub-account test of `pages.test.js`.

**Cost.** None.

# W43: the page showed libraries' messages, and left states unnamed

**Found by** an independent tester (a model). A shown amount was also refused for its comma, a fired stop that waited was "Open", and cross margins had no label.

**Cause.** Errors passed through, and the record ignored `orderTriggered`.

**Fix.** Wallet and recipient errors have texts of their own. Grouped digits are taken with a decimal point or two commas: `1,000` alone could be a decimal comma, and stays refused. A fired order is "Triggered, waiting to fill". Margins say "Cross" beside an isolated position.

**Test.** "W43" in `tests/web/positions_and_tabs.test.js` and `wallet_faults.test.js`, and the isolated position of `pages.test.js`, in Chromium.

**Cost.** None.

# W27: The page withdrew to the token's own contract

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** A withdrawal to the token's address, which `devnet up` prints and wallets show beside the balance, took effect. Nobody can move tokens from there.

**Cause.** The page refused only the zero address and the bridge, and did not know the token without a wallet.

**Fix.** `config.json` names the token, the page checks it against the contract before a deposit, and refuses it as a destination. A first fix read it through the wallet, which left a trader without one unprotected.
An address in lower case has no checksum. It gets a warning and not a refusal, because many services give addresses in that form.

**Test.** `tests/web/wallet_faults.test.js`, W27. It failed before the fix.

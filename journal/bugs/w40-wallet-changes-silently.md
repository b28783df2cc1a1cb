# W40: the page followed the wallet's account silently, and prompted the wrong wallet

**Found by** an independent tester (a model). A deposit from a newly selected address credited the earlier account, and the withdrawal address changed.

**Cause.** The page remembered a wallet's name for one tab, else took the first wallet, and always used its current address.

**Fix.** `LinkedWallet` stores each account's wallet and address, and every request goes through it. Another address gets a warning, and is used only once confirmed. Among several wallets the trader chooses.

**Test.** Two named "W40" in `tests/web/wallet_faults.test.js`, in Chromium.

**Cost.** None.

# W6: the trading page misreported a gateway that restarted in a halt

**Found by** an independent tester (a model). It said "does not answer", kept a frozen age, and stayed on the login form once
the chain was live.

**Cause.** Validators that restart in a halt refuse clients, so the gateway has no verified block and answers -1001. The page
took any error for silence, and tried to log in once.

**Fix.** That error quotes the latest connection error that has a validator's height and age. The first fix quoted the latest of
any kind, so a dead validator's error hid the height, once for over two minutes. The page shows it under "No live chain",
removes its own age, and repeats the login when the gateway is ready. It does not say "Chain halted", because the gateway has
only one validator's unsigned word.

**Test.** `tests/web/restart_in_halt.test.js`, in Chromium. It fails on release 0.4.0.

**Cost.** None.

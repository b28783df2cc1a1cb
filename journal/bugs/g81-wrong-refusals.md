# G81: a valid key was refused, a conflicting id was not, and a quota had the wrong code

**Found by** an independent tester (a model). ccxt raises the first, -2015, as an authentication error.

**Cause.** An account was unknown to the registry until it had opened. A client order id was a conflict only if another order had it. The stream limit used -1130.

**Fix.** The registry expects the keys of accounts that are being opened or reloaded, and all keys until the first scan: they get -1001. A name is a conflict whenever the gateway knows the order's own. The limit is -1003.

**Test.** Two named "G81" in `tests/gateway/gateway_requests.test.js`.

**Cost.** None.

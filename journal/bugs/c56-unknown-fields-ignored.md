# C56: misspelled fields and parameters were silently ignored

**Found by** an independent tester (a model), on real programs.

**How it showed.** From JavaScript, `postOnly: true` filled as a taker, `stopPrice` executed at once, and `amendOrder({ size })` was saved with no change.

**Cause.** The SDK's codec wrote the fields that it knew, and looked at no other. A review of every other input found the same kind:

| Input | Was ignored |
|---|---|
| SDK | Unknown options, event names and surplus arguments, such as `readAccount(otherId)`. `trustsObserver: "false"` counted as true |
| Gateway | Every unknown parameter, such as `postOnly` or `side` on a cancel-all; the second of two synonyms; `maxSlippageBps` on a limit order; `positionSide` on a margin transfer. A mistyped `incomeType` gave an empty list |
| Public and operator APIs | Unknown and repeated query parameters |
| Traces | Unknown fields of the header, and repeated keys |

TOML files and the operator's JSON bodies already refused all of these.

**Fix.** Each input has one list of what it takes, and refuses the rest by name ([the design](../decisions/refusing-unknown-input.md)).

**Tests.** The tests "C56" of `sdk-arguments.test.js`, `gateway_parameters.test.js` and `unknown_input.test.js` fail with release 0.5.0. The tester's case passes.

**Cost.** A program that spreads a whole order into `amendOrder`, as one of our own tests did, or keeps a tag in an order, now gets an error.

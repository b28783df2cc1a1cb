# C96: four errors misled or omitted a result

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A TypeScript `connect` in a halt did not name the height and age | It kept only the last failure | It also keeps the last `catching_up` refusal, as the C++ SDK does |
| `runTwap` rejected without its fills once the trader had closed | `placeOrder` throws then | The slice is `not_sent`, and the run returns |
| Exit code 3 after a failed write named no order id | The write failed outside the command | The error has the whole result |
| A cancel in the wrong market said that an open order is not open | The refusal's general text | The error names both markets |

**Test.** "C96" in `sdk-recovery.test.js` and `tests/command-effects.test.js`, and the first test of `tests/terminal.test.js`.

# The testers' scripts for the bugs of release 0.5.0, on protocol version 4

An independent tester (a model) ran the scripts that showed release 0.5.0's lost money and wrong answers, and those of X55 and X56. All 16 pass, in one run each on three cores of a loaded machine.
Three had ended with an error in their set-up, and one had passed without its withdrawal. Those four were adapted in copies.

| Id | Adaptation | Result |
|---|---|---|
| V46 | | The mark stays within 0.3 USD of 100,000, and the short stays open |
| V47 | Selection by index is refused, which the copy asserts. It then uses two sources with `symbol_pointer`, and raises the price by 5% as the row is dropped | The mark follows to 105,000.2 |
| X49 | A destination with 12 leading zero bytes. The copy fails unless it withdraws | 19,870 USD withdrawn. With the rest, the pair has 19,886 of its 20,000 |
| X50 | | 545 ppb, where the time-weighted premium allows 2,523 |
| X51 | | The stop fires and closes the new position |
| X53 | | `liquidationPrice` is 131,269.3, and nothing is liquidated 100 USD below it |
| X54 | | Filled at each of five leverages |
| C56 | | Each of the three fields is rejected by name |
| C57 | | The stop is still open 6.5 s after the exit |
| G43 | | 4 of 4 rows |
| G44 | | Both figures are -0.004 |
| O11 | Its reader of histories has the new fields. The copy fails unless it finds promises and their rounds' blocks | No promised order was dropped. In an earlier run of the copy 285 of 30,000 orders were dropped, none of 29,669 promised ones, and `check --strict` passed |
| D33 | | The file is restored |
| V45 | There are no TLS keys. The member claims both retired consensus keys, with their secrets. An earlier run's log showed both claims in force | The chain is live 30 s after the restarts |
| X55 | | The longest block takes 5.4 ms |
| X56 | | 0.23 s for 20,000 accounts and 1.02 s for 80,000, with a longest block of 11 ms. Beside builds and devnets it was 97 ms, against the script's limit of 100 |

V48, X45, X48, X52, D32, K3, K12 and W23 to W25 have no such script, and were not run.

## Again on `10f4ac0c`

Another independent tester (a model) repeated these, apart from X55, and added G45's two scripts. Fourteen pass unchanged, and V45, V47, O11 and X49 pass as adapted above. This copy of O11 reads no history: it requires that every pre-confirmed order is final, and that
`check --strict` passes. As second reader, the tester found the project's tests of V45, V47, W24 and W25 as strict as the reports. W23's counted only orders at the first price, although the bug's second order
had the mark as its price. It now also requires one open order in all, and no position.

| Run | Result |
|---|---|
| The samples of 0.3.0, 0.4.0 and 0.5.0 | All 26 tests pass. On an earlier run with overloaded cores one failed, because the gateway refused its order in a stall of 796 ms. The test now repeats an order after that refusal alone |
| A devnet of 0.5.0 with an observer and a gateway, killed at 3,000 orders/s | Version 4 within 0.9 s. No filled order of the gateway was lost or executed twice. The audit cannot recompute a gateway's orders, so a second run had none, and passed `check --strict` |
| A cascade on 21 validators and an observer, on four vCPUs of a loaded machine, proof `none`, 300 orders/s for 30 s | All 9,000 orders are final, with 1,560 liquidation fills and 1,166 of deleveraging. `check --strict` passed |
| The same with proof `standard`, 120 markets and 500 orders/s | The cores did not carry it: 35% were refused. `check --strict` passed |
| The same with proof `standard`, 120 markets and 200 orders/s | All 6,000 orders are final, with 1,380 liquidation fills, at 17 blocks/s. `check --strict` passed |

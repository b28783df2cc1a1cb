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

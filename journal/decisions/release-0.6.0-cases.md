# The testers' scripts on release 0.6.0

A tester (a model) ran the 18 scripts for the bugs of 0.5.0 and the 116 for those of 0.4.0, on two vCPUs of an overloaded machine. The first run had the program just after its version became 0.6.0, and repeats had later ones. All [ran again](#after-the-last-fixes) after the last fixes.
In the first run 14 and 96 passed. **None of the other 24 shows a regression.**

## Starved in the first run

These seven pass unchanged in a second run, or a third for D1.

| Script | First run |
|---|---|
| X56 | Its longest block took 124 ms of wall time, against a limit of 100. Then 13 ms |
| D9 | It reported the bug because the validator had not stopped within 6 s. That validator was still replaying, 84 blocks below the fork. Then it stopped at 12 forks of 12 |
| V8, V11, D1 (`storage/`), D2, D13 | An error in the set-up, which was a timeout where the output shows it |

## The set-up no longer applies

| Script | Reason | Adapted copy | The project's test |
|---|---|---|---|
| X3 | Its destination has 32 nonzero bytes, and gets `invalid_destination` | Passes with a 20-byte address | `PriceGap.WinnerWithdrawsNoMoreThanTheLoserHad` |
| X4 | The same | Passes | `PriceGap.TriggerOrdersOfTheWinnerFireAfterTheDeleveraging` |
| X12 (`history/`) | The same | Passes | `ClientOrderIds.CounterWithRefusedIdsIsNeverForgotten` |
| D1 (`partitions/`) | The same. Unchanged, it twice failed before that, while it funded 20,000 traders | Passes: 5 of 5 nodes give a proof | `WithdrawalProof.ReachesAQuorumHoweverManyResultsLackOne` |
| V9, V12, V13 | A validator has no TLS key | Pass with consensus keys | `tests/key_rotation.test.js`: "validators that overwrite consensus keys in force ...", "traders and a validator with an empty disk connect ...", "a validator keeps its verifier ..." |
| V10 | The same | Passes with consensus keys | `SetChangeTest.ARotatedValidatorIsAbsentUntilItIsSeenFromVersion3` |
| V45 | The same | Passes. The member asks for both retired consensus keys, with their secrets | "V45" in `tests/key_rotation.test.js` |
| K27 | It connects as a validator with `tls.key` | None | `DepositTrackerTest.ARetractedAttestationCannotBeReplayedFromVersion3` |
| V47 | The feeder refuses one source, and a pointer with an array index | Passes. It asserts the second refusal, and the mark then follows the symbol by 5% | "V47" in `tests/oracle_feeder.test.js` |
| C19 | The feeder refuses one source | Passes with two | "C19" in `tests/command-files.test.js` |
| O11 | Its reader of load histories uses codecs that the SDK no longer exports | Passes: all 15,964 pre-confirmed orders are final, and `check --strict` passes | `SlowLeaderTest.PromisesNoOrderThatExpiresBelowItsBlock` |
| S6 | An account request has new fields | Passes: 0 of 200 requests refused | `Sessions.WaitingReadsOfOneClientLeaveRoomForOthers` |
| K1 | Its own client encodes the messages of version 3 | None | `DistantLeaderTest.NoOrderIsSkippedWhosePromiseIsKept` |
| G12 | As on 0.5.0, it needs an acknowledgement during a slow sync | Passes without waiting for it | "an order does not execute after the change of leverage ..." in `tests/gateway/gateway_journal.test.js` |
| S4 | As on 0.5.0, its verdict is vacuous, because every block has outputs | None | `PaddingTest.CountsDoNotShowWhenASwitchFiresFromVersion3` |

In one attempt of an earlier copy of O11, while a cluster of 21 validators shared its cores, 2,733 of 10,000 orders were pre-confirmed, and neither final nor dropped when the load ended. That copy failed
before its audit, so the cause is not known. Later runs did not show it, nor did 18 attempts with three such devnets on 2 cores.

## Passes that proved nothing

| Script | It passed on | Adapted copy |
|---|---|---|
| X6, X7 | `invalid_destination` | Pass, on `stale_oracle` and `insufficient_margin` |
| X49 | The same destination | Passes: the pair has withdrawn or holds 19,886 of its 20,000 USD |
| S7 | The refusal of one source | Passes with two |

## After the last fixes

A second tester (a model) ran all 134 at commit bfcffe09, on eight shared vCPUs, with the adapted copies. **131 pass, and none shows a regression.**
The other three are the ones above with no adapted copy: K1 and K27 fail in their set-up, and S4 gives its vacuous verdict of a bug.
Of the 18 unchanged scripts for 0.5.0, 15 pass, and V45, V47 and O11 fail in their set-up as before.

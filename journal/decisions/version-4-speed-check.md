# Did the fixes of protocol version 4 cost speed?

## Question

The new mark rules, time-weighted funding (0.1 to 6.9 ms a block), the margin record of [X60](../bugs/x60-funding-counts-bid-without-margin.md) (13% per action in the exchange) and the new
handshake all lie on the main path. None was meant to gain speed.

## Method

`tuvalo bench --proof-profile none --duration 10 --seed 4242`, with its strict check, on one otherwise idle 32-vCPU AMD EPYC virtual machine over loopback.
Release 0.5.0 and `8c7ab44` alternated, three runs each. That commit has the fixes up to X59. X60's, O20's and O21's came later, and are not in these figures.

| Load | Build | Refused | Pre-confirmation p50, ms | Finality p50, ms | Blocks/s |
|---|---|---|---|---|---|
| `--validators 21 --rate 60000` | 0.5.0 | 27%, 16%, 22% | 195, 137, 138 | 786, 659, 643 | 7.3, 7.1, 7.0 |
| | Version 4 | 30%, 23%, 17% | 169, 147, 133 | 639, 561, 635 | 8.5, 8.5, 7.2 |
| `--validators 4 --traders 40000 --rate 150000 --profile cascade` | 0.5.0 | 29%, 14%, 11% | 62, 18, 15 | 430, 365, 293 | 19.8, 19.5, 19.7 |
| | Version 4 | 19%, 13%, 14% | 27, 24, 26 | 360, 334, 369 | 19.8, 19.2, 19.6 |

Every p99 is infinite, because more than 1% was refused. No order was dropped, and all twelve strict checks passed. The first run of 0.5.0 waited 38 s for its host's processors.

## Result

This machine is saturated by both loads, in both builds, so it says nothing of the p99. The ranges overlap. Without the disturbed run, the cascade's p50 is 24-27 ms against 15-18,
which may be a real cost. It should be profiled before the work on bundles takes its baseline.

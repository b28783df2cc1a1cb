# What floods of reads and bulk work cost other traders

**Problem.** The limits on HTTP clients, account reads, bulk cancels and invalid orders were each measured alone, mostly without
trading. The goal is about other traders: nothing refused or dropped, a finality p99 within 1.5 times the control's, and no gap
between blocks over 100 ms.

**Method.** Four validators on one 32-core machine, which other builds kept at a load average of 20 to 60. The build was clang `-O1`, with
proof `none`. Ordinary traders sent 2,000 orders/s, open loop. Control and case alternated, 6 s each, three times. The HTTP input
went to one validator. A cell is the worst of the three runs, with the worst control in brackets.

| Case | Finality p99, ms | Longest gap, ms | The sender saw |
|---|---|---|---|
| Endless header, chunk line or trailer | 63 (84) | 76 (83) | The validator stayed at 96 MiB |
| 1,030 idle connections | 64 (66) | 59 (62) | Health answered in 4 ms |
| 10,300 idle connections | 68 (64) | 58 (58) | Health answered in 74 ms |
| 1,000 unread replies | 66 (63) | 60 (58) | 288 MiB |
| 10,000 unread replies | 63 (62) | 56 (62) | 288 MiB, and health in 163 ms |
| Bursts of 120 position reads, 100,000 open orders | 63 (63) | 59 (78) | All answered within 0.1 s |
| Bursts of 1,200 | 67 (64) | 64 (56) | All answered within 0.4 s |
| 60 reads a second of all those orders | 64 (62) | 64 (59) | 21 of 240 answered; the SDK gave up on the rest after 5 s |
| Cancel-all of 131,072 orders | 66 (63) | 63 (61) | Saved after 62 ms |
| Of 4 such accounts | 72 (63) | 64 (58) | Saved after 69 ms |
| Of 32 such accounts, one run | 68 (64) | 58 (66) | Saved after 73 ms, and all 4,194,304 events arrived |
| 200 clients that resend a bad signature, several in every block | 76 (65) | 62 (57) | One speculation in 100 was discarded |

No ordinary order was refused or dropped in any run, so no limit was changed. The pre-confirmation p99 of the controls ranged from 2 to
15 ms, which is too noisy to judge. It reached 28 ms under 1,200 position reads and 39 ms under the reconnecting clients, whose
drivers shared the validators' cores. That needs a measurement on separate hosts.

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

## Every case on an idle machine

Four validators shared 24 vCPUs of an idle 32-vCPU EPYC and one disk. Ordinary traders had one vCPU and the flood seven. The build was g++ `-O2`, with proof
`none`, or `standard` where marked. A run lasted 3 to 12 s and included the flood's onset. Controls had a finality p99 of 54-57 ms, apart from one of 65 and one of
77, and gaps of at most 56 ms. No ordinary order was refused or dropped in any run. Cells are finality p99 / longest gap in ms, for each run.

| Case | At its size | Ten times |
|---|---|---|
| Endless header, chunk line and trailer | 55 / 54 | 57 / 51; 56 / 53 |
| 1,030 idle connections | 56 / 54 | 57 / 51; 54 / 51 |
| 1,000 unread replies | 55 / 54 | 57 / 62; 55 / 52, at 268 MiB |
| 30,000 cancels a second of unregistered keys, `standard` | 69 / 98; 57 / 54 | 57 / 51; 57 / 54 |
| 30,000 leverage changes a second of unfunded accounts, `standard` | 58 / 51; 57 / 54 | 58 / 53; 57 / 53 |
| 20 clients resend a bad signature, `standard` | 69 / 57; 55 / 52 | **131 / 114**; 65 / 59; 55 / 52 |
| 32 accounts with 1 USD fill the order table | 57 / 56 | 60 / 54; 67 / 68 |
| The trigger table | 60 / 60 | 59 / 52; 64 / 57 |
| 60,000 failing fill-or-kill orders a second | 58 / 57 | 66 / 62; 70 / 65 |
| Bursts of 120 position reads, 131,072 open orders | 55 / 52 | 57 / 52; 55 / 52 |
| Cancel-all of 131,072 orders; of 32 such accounts | 55 / 59 | 58 / 53 |
| 40,000 accounts cancel 25 orders each; 400,000 cancel 10 | 71 / 64 | 72 / 59; 77 / 61, at 6.5 GiB |
| Ids with gaps at 120,000 orders/s, from 40,000 accounts; from 400,000 | 68 / 56 | **82** / 60 |
| Deleveraging among 40,000 accounts with 120 positions; 400,000 with 6 | 71 / 75 | 69 / 61 |
| One order fills 65,536 others | **195 / 218** | **578 / 189** |

A maker placed 131,072 orders at 45,000 a second with none refused. A new trader who had deposited registered and traded within 0.1 s during the
floods of cancels and of fill-or-kill orders. The first run with 200 bad signatures did not recur, and its cause is unknown.

### What changed

**Fill-or-kill.** Ten accounts at 60,000 a second gave 475 / 140. Once a block's steps were used, a failed check took one step, so the flood's charge
per order fell as its rate rose, and the quota admitted it all. A check past the budget now costs more the further all accounts have overdrawn it, and
95% of that flood is refused with `account_quota`. A flat charge was the alternative, but would let through a rate in proportion to the number of accounts.

**The credit ledger.** With 400,000 accounts, ids with gaps gave 108 / 79. The ids were not the cause: the table of active accounts doubled under the
ingress lock, for over 30 ms. It now holds indexes, which gave 82 / 60, or 1.54 times the control. Seconds without a snapshot are at 74. The scan for idle
accounts also runs in steps of 1,024 now. An earlier 365 / 227 was my mistake: that run began while 2 million cancelled orders were still being removed.

**Mass cancels** passed before any change, at 76 / 73 and 82 / 58, so the gaps of 200 ms in [work-and-collateral.md](work-and-collateral.md#on-a-devnet) were
probably the busy machine's. Contiguous lists and more prefetching took `measure_mass_cancel` from 253-294 to 206-254 ms, which is near that method's noise.

### What did not

**A very large sweep** was at 217 / 239 before [settlement changed](execution-steps.md#the-crash-second). Matching it takes about 30 ms, and its 131,072 outputs
at least 250 ms of processor time, so only a limit of about 8,192 fills per order would meet 100 ms.

| Option | Why not |
|---|---|
| Cancel the rest with `match_limit` | It changes the fills of sweeps that 0.3.0 completes |
| Continue the rest in later blocks | The first makers would learn of an order that is still running, and could trade ahead of it. An `ioc` order would stay open across blocks |

At the default minimum notional and fees, the two sides of such a sweep pay about 390 USD.

**Reads of all 131,072 open orders** beyond the read quota cost others nothing (56 / 54), but they end in the SDK's timeout, not in a refusal.

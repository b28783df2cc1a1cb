# Finality after direct promises

Direct promises made finality slower than release 0.3.0's in every comparison, and a loss of six validators stopped blocks for over a second.
Latencies are p50 / p99 in ms. "Model" figures are means of ten seeds of a prototype of `sim/peak_model.cpp`, **not real hosts**.

## The fixed lead was the whole difference on one machine

With 21 validators at an even 4,000 orders/s, every stage equalled release 0.3.0's except one: 6.2 ms from the cutoff to the proposal. The leader stopped
promising a batch interval and two round trips early, and then waited for the proposal's time even if it had every order.

Reading the two timers together showed a second loss. Between cutoffs a batch gathered for 12.6 ms, and was then deferred for 12 more. Both exist to save packets, and one is enough.
Up to half of a block's orders reached their checkers only at the cutoff.

Three changes went in together, so only the stage times separate them:

- The cutoff is the proposal's due time, and the leader proposes as soon as it has its promised orders.
- A lane seals a batch at the cutoff. Each earlier batch covers two thirds of the remaining time, so the last is short.
- Batches are not deferred, which also made the flush notice unnecessary. An upcoming leader still defers its own: twenty copies at once are 0.5-1.4 MB at the peak, and its promises would wait behind them. That cost is calculated, not measured.

Validators pace blocks by the arrival of proposals, so a wait after the due time would have let their schedules drift apart by as much as the wait. A lane that is late lengthens
the wait, which would then keep it late. So a proposal states its build time.

| One run each | Release 0.3.0 | Before | After | Cutoff to proposal, before and after |
|---|---|---|---|---|
| One machine, 21 validators, an even 4,000 | 38.7 / 65 | 43.0 / 69 | 37.1 / 63 | 6.2; 1.2 |
| The same, 8,000 with requotes | | 55.8 / 109 | 47.9 / 96 | 6.6; 2.2 |
| Model | | 57.8 / 108 | 54.4 / 105 | 8.9; 5.8 |

**On separate hosts the gain is within the noise.** These were 21 hosts of 3 vCPUs and one load host, proof `none`, an even 30,000 orders/s for 7 s, alternating. One validator's mean from cutoff to proposal
fell from 9-10 ms to 3.8, but that mean includes 7 idle seconds. "After" also has the next section's changes and others to the SDK.

| | Pre-confirmation | Finality | Longest gap when 32% of stake is paused |
|---|---|---|---|
| Release 0.3.0 | 9.9 / 28; 9.6 / 82; 9.3 / 28 | 64 / 105; 70 / 121; 63 / 104 | 175; 234; 670 |
| Before | 2.9 / 8.8; 2.5 / 7.1; 2.9 / 9.5 | 64 / 99; 60 / 91; 61 / 97 | 141; 186; 157 |
| After | 2.5 / 8.1; 3.4 / 11; 3.4 / 11 | 65 / 136; 65 / 102; 59 / 93 | 150; 102; 89 |

Pre-confirmation may have lost 2 ms at p99. Three runs cannot tell. If it is real, the likely cause is that all lanes now send to all peers at the same instants, and the thing to try is a phase per lane for all
batches but the last. The runs with verifier hosts, where the earlier checks should matter most, were not repeated.

**The generator was the limit** of pre-confirmation on one machine. At 8,000 orders/s it gave 64 direct clients two threads. With eight, its lag fell from 4.2 to 1.6 ms at p99, and
pre-confirmation from 10.5 to 6.3.

## A second without blocks after losing six validators

Neither one machine nor the simulator's test showed it. The model did once it had a lane hot enough to be relayed: five seeds of ten had gaps of 0.9-1.2 s after a power loss, as the real hosts had after a kill.
With six validators down nearly every vote is needed, and a list of each round's votes showed one that came 600 ms late:

1. A dead validator's lane is idle, so it was the hot lane's favourite relay until it was suspected.
2. Voters fetched those batches, and never got the lane's own copy. They took the lane for one that withholds, and as leaders stopped acknowledging it.
3. Its validator estimates the network's delay by its oldest unacknowledged batch, which now grew as time passed.
4. Its vote fetched missing witnesses after twice that delay, so never. The round timed out, and the timeout doubled.

My earlier guess, the fetch delay after a dead relay, was only the first link. Whether this is all that happened on the real hosts is not verified.

Each row adds to those above it. The model was harsher than its defaults: `--link 160 --verifier-cores 19 --stalls 4`. Differences under 30 ms are noise.

| Power loss of six | Longest gap | Orders not saved, of 45,000 |
|---|---|---|
| Before | 927 | 3,756 |
| The cutoff's changes | 754 | 1,910 |
| A vote, and the test for a down validator, use the delay as it was at their start | 602 | 1,286 |
| Relays acknowledge; a late one is avoided, and its batch sent again | 288 | 0 |
| The threshold for relaying carried orders follows the configured link rate | 306, with half the timed-out rounds | 0 |
| Dead lanes do not lower the mean that decides who is relayed | 312; voters wait 4.7 ms for batches, not 5.6 | 0 |
| The vote's wait is capped at 50 ms instead | 267 | 0 |

With the default model the gap went from 687 to 138 ms.

| Not kept | Result |
|---|---|
| A second gap in a lane is fetched without a new delay | 286 against 288 |
| No relay through a peer that has been quiet for 20 ms | 293 against 312 |
| Fetching a down lane's witnesses at once | 283 against 293 |
| Sending a late relay's batch again after 8, 25 or 45 ms | Gaps of 127, 136 and 147 in the default model. But a stalled relay forwards its copy too, and `StallingHostsAndRequotesAreAbsorbed` failed on 7, 6 and 3 seeds of ten, against 1 or 2. A batch is now sent again only if its relay is silent |
| The same once two relays are late | 126; 4 seeds of ten |

The first of these, and the late relay for carried batches only, were [kept later](failed-validators-at-the-peak.md).

What remains in the model: a block whose witnesses died with their lane takes the whole certification timeout of 150 ms, and a validator that loses power and is no upcoming leader is suspected only after 150 ms.

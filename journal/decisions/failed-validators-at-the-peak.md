# Failed validators at the peak, and 100 validators

Every figure is from `peak_model`, in virtual time: 21 validators, 150,000 orders/s with requote bursts, stalling hosts, and one simulated order for eight.
It charges nothing for packets or for the ingress, so real hosts are slower. The targets are a pre-confirmation p99 under 15 ms while leaders fail, and
a block gap of at most 150 ms when 29% of stake dies.

## Results

With bundles of four. No order was refused or dropped in any run.

| Fault | Seeds | Pre-confirmation p99, ms | Sequencing p99, ms | Longest gap, ms |
|---|---|---|---|---|
| A leader is killed twice a second | 5 | 2.7-2.8 | 12-24 | 74-85 |
| A leader is paused for 300 ms twice a second | 5 | 2.6-2.8 | 11-47 | 82-115 |
| 32% of stake is killed | 5 | 2.7-2.8 | 29-45 | 74-110 |
| 32% of stake loses power, so no connection closes | 14 | 2.7-24, three over 14 | 23-79 | 82-171, three over 150 |

## The gap after a power loss

The largest term was the voters' wait for the first block's batches, 60 to 125 ms. A validator that is no upcoming leader counts as silent only after 150 ms, so batches
still went to dead relays. Each voter then found one gap of a lane at a time, and waited a fetch delay for each. The dead leaders had lengthened that delay, because they acknowledged nothing.

These runs had the bundles that clients form from 1 ms of orders, and 14 seeds. Each row includes those above.

| Change | Mean gap, ms | Runs over 150 ms |
|---|---|---|
| None | 127 | 3 |
| Only an acknowledged tip gives a round trip. A carried burst counts toward the mean that selects relays | 133 | 3 |
| The gaps of a lane share one fetch delay | 113 | 2 |
| A late relay's batch goes to another relay | 105 | 2 |

The second row gained nothing here. It stays because a trace on full links showed 1,860 carried orders sent to every peer, since no lane was below the mean.
That change alone shortened the longest gap with stalling hosts from 302 to 237 ms, and with guards from 255 to 240, on four seeds.
The last row was measured for all batches. It is kept only for carried ones, because a stalled relay's second copy [fills busy links](finality.md).

What remains in the three longest runs: 50 to 95 ms until a live leader starts to build, 20 to 30 ms to fetch batches, and 15 to 30 ms to fetch witnesses.
A pre-confirmation was late when three leaders in a row were dead, until clients [asked a fourth](promises-through-faults.md). [K40](../bugs/k40-gap-after-a-power-loss.md) shortens the gap. Votes on the prefix that a voter holds were not tried.

## 100 validators

The same load, taken by 21 of them. One run each.

| Link of the model | Result |
|---|---|
| 30 MB/s, which is 240 MB/s divided by eight like the orders | No block for 2.5 s |
| 240 MB/s | Pre-confirmation p99 2.5 ms, finality p50 62 and p99 113 ms, longest gap 88 ms, every order saved |

The limit is the messages that every validator sends to every other, which do not shrink with the load. In the second run each sent 4.5 MB/s beside its batches.

| Messages | MB/s from each validator |
|---|---|
| Sync reports | 1.5 |
| Verdict reports | 1.3 |
| Votes, commit votes and result votes | 0.7 |
| Proposals | 0.3 |
| Timeouts, heartbeats and the rest | 0.7 |

That mean implies about 1.6 MB for each proposal to 99 peers: 7 ms of the leader's link, and more than a slot on the narrow one. The first run was not traced further.
The model does not charge for the 6,000 votes that each validator receives per second, or for their packets, so real hosts may meet that limit first.

# Direct promises

Release 0.3.0 pre-confirmed in four network legs through one ingress. A probe with no processing needed 14-20 ms at p99 for that
path, so no tuning could reach 15. Now the trader asks the next two leaders itself.

All figures are from 21 validators and 6 load hosts, shared 8-vCPU virtual machines, proof `none`, 40,000 traders and 64 clients, at
150,000 orders/s with requote bursts unless stated. Latencies are p50 / p99 in ms. **Each is one run of 5 to 8 s**, and equal
runs differ by up to a factor of two at p99. Trust the medians and the stage times, and treat a small gain at p99 as unproven.

## Why this design

| Design, in the probe | p50 | p99 |
|---|---|---|
| Through one ingress | 6.3-6.9 | 14-20 |
| Through two ingresses | 5.1 | 11 |
| Straight to one, two and three leaders | 2.8, 2.6, 2.4 | 10, 6.8, 6.1 |

Those are the figures that the design came with. On the hosts below, two leaders took 3.2 / 10.4 in the probe, and 3.8 / 18 to 5.9 / 33 at
375,000 orders/s, which is the rate within a requote burst. The design without lanes, where the leader streams its block, was not measured.

## What each step gained

| Step | Pre-confirmation | Finality | Blocks/s |
|---|---|---|---|
| Release 0.3.0, with its even flow | 11-13 / 32-44 | 74-83 / 118-150 | 19.8 |
| First version: cutoff when the proposal is due, the old congestion control | 2-12% refused | | 15-17.5 |
| Cutoff 10 ms earlier, congestion control off | 10 / 83-108 | 113 / 289-469 | 17.5 |
| Plain orders instead of envelopes, a hedge delay that follows the mean, fewer copies | 7.3 / 31-60 | 98 / 211-277 | 18.5-19.2 |
| Four ingress threads | 7.5 / 46 | 101 / 256 | 18.5 |
| Small carries without relays | 7.4 / 44 | 100 / 283 | 18.2 |
| Witnesses only to checkers | 7.5 / 34 | 119 / 251 | 17.7 |
| Witnesses to guards too | 6.9 / 34 | 106 / 255 | 17.8 |
| Entry tags, one sync per vote | 7.3 / 31 | 97 / 167 | 19.0 |
| A guard logs its own witnesses with the block; longer batches before the cutoff; catch-up of 25 ms per block | 6.4 / 28 | 85 / 158 | 19.8 |
| Clients send half as many packets | 6.1 / 23 | 80 / 145 | 20.0 |

I expected the first version to land near the probe. It was far worse than what it replaced, and the simulator had shown none of it. The design moves
all orders through two hosts at a time, and those are the hosts that must also propose on time.

**The leader's ingress thread** was 69% busy at 138,000 orders/s and 95% at 336,000: about 2 µs per order and 15 per request. Envelopes added a
decryption that protected nothing, since the leader holds the epoch key. A fixed hedge delay of 5 ms then sent a third copy of every order just when
queues formed. `ShardedLoop` spreads sockets, TLS, hashing and signing over threads and keeps the state under one lock. Splitting sessions and credit
by thread would scale further, but every rule about an account would have needed a second, distributed form. Back to back, one thread gave 8.4 / 60 and four 7.4 / 44.

**Carrying is the normal case.** I expected almost none. With 64 clients and 21 lanes, some order is always late, and the median block carries 100 to 300.
Through relays, voters then waited for the slowest relay. Sending them directly cut the mean wait for a block's batches from 6.0 to 2.5 ms.

**The leader's core thread** spent 680 ns per order on cache misses while it stored and compared whole entries. A keyed 16-byte tag took that function from
0.65% of the host to 0.15%. A collision would get an honest leader slashed, hence a universal hash with a proven bound and not a fast general one.

**Witnesses for checkers only** make each vote wait for sync reports from nearly every validator, so for the slowest host: 15 ms at 60,000 orders/s and 22 at
150,000. Meanwhile a third fewer bytes left the processor time of the tunnel unchanged. Sending witnesses to the guards brought the wait to 10 ms. The rest
was three syncs in a row, and a guard that waited for others' reports of its own batches. It is now 4 ms, one sync. The price is 250 bytes per order
becoming about 310.

**Blocks ran slow with no round failing.** A proposal reached the next leader more than 15 ms after it was due, and the schedule could make up only 15 per block.
With 25, 225,000 orders/s went from 15.2 to 19.4 blocks/s.

## What did not help

| Tried | Result |
|---|---|
| Three leaders instead of two | 8.7 / 73 against 10 / 83-108, and 12 blocks/s against 17.5. Tried only while leaders were saturated |
| No hedge; a hedge after 3 ms | 11 / 131; 10 / 76, at the same stage |
| CUBIC instead of BBR | No change |
| An allocator that never returns memory; huge pages | No change; stalls of 200 ms |
| A proposal timeout of at least 40 ms, not 28 | Breaks the 120 ms bound on the gap after six silent leaders. It is 33 |
| Batches 2 ms apart after the cutoff; a deferral of 20 ms | No change |
| Dropping the batch log from the page cache | Two runs had collapsed at 1.6M orders while the log thread's time tripled, and I suspected memory that the hypervisor had to map. A run without the change did not collapse either, but by then the disk and the bytes per order differed. It stays, unproven |

## The cutoff against finality

An order that just misses the cutoff waits a whole block, so each millisecond of lead is one of finality. A shorter lead carries more.

| Lead | Orders carried per second | Finality |
|---|---|---|
| 7 ms against 10, with witnesses for checkers only | 9,900 against 6,400 | 121 / 277 against 113 / 243 |
| 12 ms against 10 | 6,300 against 6,900 | 87 / 168 against 84 / 166 |

The lead was 10 ms, until [finality.md](finality.md) removed it.

## Priority

A block takes whole batches, so it holds orders that the leader saw after its cutoff. Executing those would let an order through a quick lane beat a cancel
that the next leader had promised earlier. Leaving out their batches would lose promised orders. So they get a rank that defers them, and the next leader ranks them.
Run-length encoded ranks take about 1.5 KB per block of 7,500 orders.

The remaining inversions come from the network. The load counts from the time of sending, and on these hosts one path is often 5 ms slower than another.

## With the standard proof

Adding 63 verifier hosts left pre-confirmation about the same and added 20 to 40 ms to the median finality. The cutoff is the cause. It gathers
a block's last batches just before the proposal, so their checks start late, and the wait for verdicts is 14-22 ms where release 0.3.0 had 12.

| Tried | Result |
|---|---|
| Prefer the verifiers that replied promptly of late | The same wait in five runs with it and five without. Removed |
| Hedge a missing verdict after 3 ms | No change. Not kept |
| Ration a lane only if its queue is long enough to be the link's | Kept. A stalled host's short queue had read as a full link, and orders were refused |
| Let the proposal timeout grow to 80 ms on noisy hosts | Kept. Three timed-out rounds in 25 s against 15 in 70 s, and a finality p99 of 219 against 291. Only the longer run had a crash, so that pair proves little. Two later runs with a crash gave 219 and 200 |

## Against release 0.3.0

Each release ran its own generator. The new one has requote bursts, 64 clients and 20,000 liquidations against 11,000, so only the even rows compare like with like.

| Load, `standard` proof | 0.3.0: pre-confirmation; finality | Direct promises |
|---|---|---|
| 90 hosts, the cascade at 150,000, one run each, back to back | 8.9 / 23; 71 / 143 | 6.0 / 25; 90 / 172 |
| 90 hosts, an even 150,000, one run against several | 9.6 / 30; 86 / 137 | 5.2-6.6 / 14-22; 94-111 / 172-234 |
| One machine, 4 validators, an even 20,000, medians of three alternating runs | 1.5 / 3.9; 35 / 60 | 0.65 / 4.4; 38 / 64 |
| The same, 21 validators, an even 4,000 | 2.9 / 9.2; 45 / 72 | 1.1 / 20; 55 / 87. The generator's own lag was 12 at p99, against 1.7 |
| The same, 4 validators, the cascade at 35,000 | 2.5% refused | 8.5% refused |

The median pre-confirmation gained a third to a half. The p99 gained only under even flow on separate hosts, and **finality is slower in every row**.

## Six validators killed at once

Killing 29% of stake at the peak stopped blocks for 0.8, 1.5, 1.5 and 3.3 s, although the simulator showed 60-70 ms. A log line for each proposal, vote and
awaited witness found the cause: a killed validator's flush notice had reached the leader, and its witnesses nobody. A lane in that state costs a round, and
the round timeout doubles. A flush notice now counts only while its lane is up. Two runs then had gaps of 153 and 446 ms and refused nothing.

In what remains, voters wait 80-100 ms for the batches of each of the next two blocks. I suspect batches that went through a dead relay, which are fetched only after
the usual delay. I did not verify that.

**That is not the whole cause.** With the `standard` proof, straight after the 70 s cascade, two runs with the fix still had gaps of 1.2 and 1.4 s, and refused
80,000 and 115,000 orders. Release 0.3.0 had 345 ms and 10,533. In the second run three rounds timed out and the mean wait for verdicts was 78 ms. [finality.md](finality.md) traces it.

## Next

- The busiest client sends 1,112 bytes per order from one host, and its p99 is about twice that of the others. The leader needs only the entry to promise, and
  the witness only to carry. A request without it would be half the size, but the promise would then depend on the ingress again.
- The leader builds its block in 3-4 ms after the wait, most of which could be done during it.
- Checks could start at the ingress, before the batch is sealed. That would hide most of the wait for verdicts.
- The crash of a cascade holds execution for about 400 ms, and the flow controller then refuses orders in some runs.
- A round that times out costs 130-200 ms of finality, and the usual cause is one starved host as leader.

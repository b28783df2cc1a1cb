# Slim orders: who gets an order's witness

## Problem

In release 0.3.0 every validator received, hashed and synced all 448 bytes of every order, and the rate ended near 225,000 orders/s.
The latency probe carried 400,000 with half the bytes. A validator checks only a third of the orders, so most signatures and proofs that
it stored were never read.

An order is now a 160-byte entry and a 224-byte witness. The entry ends with a 12-byte digest of the witness, so that a promise, and the
evidence that it was broken, can name a witness without holding it. The digest only has to resist a second preimage for the few blocks in
which its order can execute.

The hard part is that a certified block cannot be abandoned. If no honest validator has a batch's witnesses, it never gets a verdict, and
the chain stops for good.

## The voting rule

| Rule | Result |
|---|---|
| A verdict from more than a third of stake is enough | Unsafe. Its honest checker may not have synced, and after a power loss neither verdict nor witnesses remain. The mutation `verdict_counts_as_synced` halts on the second seed |
| Only the checkers wait, for their own disks | Unsafe. They intersect every quorum, but perhaps only in a faulty validator. `only_checkers_guard` halts on the second seed |
| Vote freely, and let a quorum void a batch later | Not built. A verdict's third and the voiding quorum may share only faulty validators, so honest ones could execute differently |
| Every voter syncs an erasure-coded share | Not built. It needs no report, but adds about 18 bytes per order and a Merkle path per batch, which is past the budget of 250 |
| Every voter needs its own synced copy, or sync reports from more than a third | Safe |
| **The same, but only for the batch's guards** | Safe, and chosen |

The guards are a fixed set with more than two thirds of stake. They share more than a third with any quorum, so an honest guard voted.
That guard has the witnesses, or has heard from an honest validator that does. The set must not depend on who seems down, since views differ.
This makes the ranking part of the protocol; before, it affected only speed.

## Keeping the vote short

- Checkers sync every 16 ms, and at once from the leader's cutoff on. Reports are deferred, so most share a packet, with one flush per block.
- A report names one digest and a mask of its predecessors: 36 bytes per lane and sync.
- The checkers are a minimal set, so one stalled host leaves every guard short of a report. A guard then fetches from a reporter, after
  a round trip plus twice the mean delay of a report. With a floor of 1 ms, one vote in six hedged without any fault where lanes were relayed. 2 ms
  saved 3.4 bytes per order there.
- Spare holders for the last batches before a proposal would hide one stall, for an estimated 8 bytes per order. Not built.

## Measurements in the simulator

21 validators of unequal stake, 21 equal lanes, batches of 4 ms, links of up to 1.5 ms, syncs of up to 0.5 ms, proof `none`.
Times are virtual. Each cell is one seed and 1 or 2 s of load, so differences of 2-5 ms are noise. The test is `sim/traffic_test.cpp` with its two
constants changed.

| Orders/s | Witnesses to | Received, bytes per order | Stored | Finality p50, ms | p99 | Longest gap |
|---|---|---|---|---|---|---|
| 150,000 | All | 384 | 393 | 40 | 69 | 51 |
| 150,000 | Checkers | 239 | 245 | 39 | 64 | 51 |
| 400,000 | Checkers | 224 | 240 | 39 | 64 | 51 |
| 60,000 | Checkers | 276 | 260 | 39 | 64 | 51 |
| 150,000, two stalls of 10-20 ms per block | All | 385 | 394 | 43 | 74 | 66 |
| The same | Checkers | 241 | 247 | 44 | 76 | 65 |
| 150,000, 29% of stake loses power | All | 395 | 409 | 46 | 174 | 108 |
| The same | Checkers | 278 | 288 | 49 | 162 | 105 |

At 60,000 a batch has 11 orders, and its header, verdicts and reports put it over 250.

Each part's own gain, with two lanes of 12,000 orders/s:

| Variant | With stalls: fetches per validator | Bytes received | p99, ms | 29% lost: p99, ms | Longest gap |
|---|---|---|---|---|---|
| All parts | 23 | 253 | 73 | 120 | 84 |
| Every voter is a guard | 38 | 255 | 75 | 117 | 88 |
| Votes hedge only after 50 ms | 4 | 247 | 77 | 194 | 127 |

Leaving the commitment out of a pushed witness saves 10 bytes per order received, by calculation. It is stored, because an observer
cannot compute it and old epoch keys are deleted.

## The simulator was wrong about the wait

On 21 real hosts the wait for sync reports was 15 ms at 60,000 orders/s and 22 ms at 150,000, with 150 fetches per block. Finality p50 rose from
90 to 116 ms, at 18 blocks/s. In effect each vote waited for the slowest host, and the hedge did not hide it. The simulator charges nothing
for a packet or for processor time, and little for a sync. At those rates the saved bytes bought almost nothing.

The guard rule has a second use. If an ingress sends witnesses to all guards, each has its own copy, and no vote waits for a report. That
takes about 320 bytes per order. It is the default below `lanes.max_guard_push_orders_per_second`. The rule and its proof are the same in
both modes, so validators need not agree on the mode.

## The leader

**First attempt: send the next leader every witness.** It could then propose only what it held, and compare each promised order's witness byte for byte.
This was written and dropped before it ran: the upcoming leaders are already the hosts with the most bytes in a burst, and a promised copy in the parent's
block still needed a verdict or a fetch.

**Matching moved to the holders.** Witnesses count as held only if each matches its entry. A batch with an altered witness is then the same as a withheld
one, and is in no certified block. That also stops a faulty leader from carrying a promised entry with a bad witness, which no evidence could show. The same pass
computes the commitments. The leader only decrypts entries and compares bytes. Tracking 20,000 promised orders took 970-1,130 ns each before
and 370-540 ns after (processor time, `-O1`, a busy machine, five runs each).

**Proposing without the witnesses.** Reports of the last batches arrive after the proposal. A batch reaches the leaders at once and the others up to 12 ms later,
so an ingress that crashes often leaves a batch that only leaders have. Hence the flush notice. A false notice, or a crash in the instant after a true one, fails one
proposal. Every validator sees that, and distrusts the lane for a time that doubles from one minute to four hours. While a missing call left the distrust off,
each leader proposed the batch again and the chain halted.

A lane that sends its witnesses to the leader alone is not distrusted, and makes the guards fetch them in every block.

## Failures found

- A new validator never gets the previous epoch's key, so it cannot match older batches. It had also missed their reports. Where a quorum needed its vote, the
  chain halted: 2 of 900 seeds. Making validators that are no guards fetch and report fixed one seed. Holders must also repeat their reports. Both now happen only for a stalled block's
  batches under an earlier key, since doing it for all would double the traffic in congestion. 2,500 further seeds passed.
- The first figure for stored bytes was 611 per order. The simulator's 1 MiB cap on the log gave segments of 128 KiB, each starting with the list of all pending records.

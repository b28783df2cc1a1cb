# Block time when clocks are wrong

**Problem.** A leader stamped its block with its wall clock, or the parent's time plus 1 ms if that was later. After four clocks
ran 60 s fast for 3 s and were corrected, block time advanced by 20 ms a second for a minute. Oracle reports, stamped by wall
clocks, looked 60 s old and were ignored, yet the mark never aged: trades filled 25% off the fed price, and a 2 s dead-man switch
did not fire. Separately, one clock 3 s slow refused every proposal, so with one of four validators stopped the chain made 2 blocks/s.

Both have one cause: intervals were taken from a clock that can step.

| Option | Why not, or why |
|---|---|
| Let block time step back with the clocks | Timestamps are right at once. But expired keys and old oracle reports become valid again, and candles, date ranges and paging by time all assume order. It does nothing for one slow clock. Rejected without building the consensus part |
| Count staleness and switches in blocks | Wrong across a halt, when they matter most |
| Advance each block by at least 45 ms | Wrong across a halt too, and oracle reports still miss the window |
| A chain clock per validator: monotonic time, slewed toward the median of the wall clocks | Chosen. Execution and the SDKs are unchanged, so old blocks replay as before |

**Details that a first draft had wrong.**

- Setting the chain clock to each certified block's time lets a faulty leader add the 1 s tolerance on every turn. Certified
  times now only bound the clock from below, at 1 s less. A restarted validator takes the median of its peers' chain clocks instead.
- A reading that a partition held for 5 s looks like a clock that is 5 s slow, on every validator at once. Each reading is therefore
  a range as wide as its own round trip, and counts as the point nearest to the receiver's clock.
- A chain clock that never goes back can leave one validator ahead of the rest for twenty times its error. It now returns to the
  committee's median at a distance of 500 ms. Only block times are monotonic.

**Rates.** At 5%, a 2 s switch fires at most 105 ms late, and an error of 60 s is gone in 20 minutes. At 1% it would last 100.
The SDKs' estimate of result lag follows a drift of only 1%, so while block time runs slow they add up to 28 blocks to an order's
expiry height. That delays a drop proof by 1.4 s and changes no outcome, so it was left. A forward step waits 30 s, so a glitch of a
time source moves block time by 1.5 s at most. Never stepping was rejected: a chain that started an hour behind would need 20 hours.

**Result.** Four real validators on one shared machine, with shifted wall clocks: no trade at the old mark, and the switch fired.
With one clock 3 s slow and one validator stopped: 20.0 blocks/s, 0 of 24 orders failed, and the offset was reported as -2,998 ms.

**Three faults that a second reading of the code found.**

| Fault | Before | Fix |
|---|---|---|
| A majority that is a year ahead, as after a week-number rollover | After 30 s, every later timestamp was wrong for twenty years | The wait grows by 30 s per hour of the step. After 90 s of such clocks, block time was 4.5 s ahead, and right again 90 s later |
| The whole cluster restarts while block time is ahead | It resumed at the last block's time. Of a 20 s outage none was counted, so marks stayed fresh, switches did not fire and reads understated their age | The safety record keeps the wall time at which the lead will be gone. 19 s are counted |
| A validator that has heard no quorum since its start follows its wall clock backward | In 1 of 350 simulator seeds, it reported a block of 5.5 s as 2.5 s old | It ignores steps back until its first adjustment. The first guess, that restarted peers had outvoted the running clocks, was wrong: a lower bound from a third of stake changed nothing |

A wait of half the step would bound the error by twice the fault's duration. But a devnet on a laptop that slept for 8 hours would
then be behind for 4, instead of 4 minutes. Storing the lead itself was tried first and failed: a validator that had been down longer
held a larger lead, and block time jumped by 177 ms between leaders.

The simulator had shown the second fault in two of 150 seeds, and its check of ages had been relaxed by the sum of all injected clock
errors. It now allows only the steps back that came after the block, and only in a process that started after it, which has no other clock.

**Understated ages in 10 of 40,000 seeds.** Each subtracted a block's time from a chain clock that was behind the one that had
stamped the block. Logging every step of every clock separated three causes. The checker is unchanged.

| Cause | Seeds | Fix |
|---|---|---|
| A starting validator caught up just before its first clock adjustment, and called a block of 2 s 49 ms old | 6 | It says `catching_up` until that adjustment. Both need a quorum. A validator that saw the chain at height 0 does not wait, because its uptime bounds every age |
| The committee's clocks stepped forward while a validator was cut off, and the blocks reached it before the readings | 2 | A block is dated no later than the last instant at which over a third of stake was not ahead, plus 0.5 s. Requiring a quorum would make a partly connected validator call a live chain stalled |
| Restarted validators with slow wall clocks outvoted the running clocks, and a lagging validator dated older blocks after the step back | 2 | Running clocks of over a third of stake bound the restarted ones, so the first guess above was a real fault too. After a step back, heights that were already final keep the previous clock |

An eleventh seed overstated ages by 2.7 s for 20 s: a peer without a chain clock counted as agreeing with each reader, which kept one
clock ahead ([below](#chain-clocks-that-stayed-apart)). Any fix shifts the seeds, so the `BlockAge` tests construct each cause directly.
These corrections were later replaced by [a bound that needs no clock](block-age.md).

**Left open.** A majority that is an hour ahead for 30 s leaves timestamps ahead for 20 hours. Intervals stay within 5% meanwhile.

## Chain clocks that stayed apart

Two of 40,000 simulator seeds made one block in six seconds after healing. Witnesses were the first suspect, but a log of each timed-out
round showed two groups of chain clocks, 49 s and 57 s apart, that refused each other's proposals. Validators had restarted during a step of
the wall clocks. A peer without a chain clock counted as agreeing with each reader, so each group found itself at the median. A faulty
validator that echoes each reader's time does the same, so ignoring such peers would not have been enough.

A chain clock now discards a third of stake at each end and moves to the midpoint of the rest, which halves the honest spread with each exchange
of readings. It moves at a distance of 200 ms instead of 500, because a faulty validator can hold a spread of four times that distance, and
votes tolerate 1 s. In the `ChainClocks` tests, a split of 60 s was still 59.95 s after a second, and is now within that tolerance.

## Details as of release 0.6.0

| Event | Block time |
|---|---|
| Wall clocks of less than half of the running stake are wrong | Is unaffected. Those validators still vote and lead, and report themselves unhealthy |
| All validators restart, and those that are still missing could outvote the wall clocks of the first quorum | Waits up to 30 s for them, and then follows the running stake |
| The median steps back | Runs 5% slow until it meets the median: 20 minutes for a step of 60 s |
| The median steps forward | Runs 5% fast. If it is still over 1 s behind after 30 s, it steps forward, which has the effect of a halt of that length. A step of over an hour waits 30 s per hour: 12 minutes for a day, 3 days for a year |
| The whole cluster starts | Starts at the median plus what remains of its lead, so the outage counts. It is never before the last block's time |

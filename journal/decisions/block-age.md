# A block age that cannot be too low

## Problem

The age in a read was the chain clock minus the block's time. [Three corrections](block-time.md) covered the known ways in which those
clocks step, and one seed in 100,440 still understated an age by 2.4 s. The simulator allowed 1.5 s, and every step back after a restart.
A faulty peer could also confirm a cut-off validator's old clock, because the two were over a third of stake. Observers used their own
wall clock, and the SDKs dated a pushed result by its arrival.

That seed, 7022769, was never traced. It passes on the commit that lists it and on an earlier one. 2,500 seeds of restarts, partitions and
clock steps alone did not show the fault either. So the fix had to hold by argument, whatever the cause.

## Options

| Option | Why not, or why |
|---|---|
| A fourth correction | Each earlier one had left a case |
| Ask peers for their ages, and take the highest that a third of stake supports | All may have restarted, and the first age still needs a source |
| Count from the validator's own vote in the block's parent certificate | It is proof, and needs no message. But a distant or non-voting validator has no such vote |
| Count from the last instant at which a quorum had certified only lower heights | Chosen. That quorum shares an honest validator with the one that finalized the block |

Probes already echo the receiver's monotonic clock, so the report costs 9 bytes per probe. A validator that may not sign sends none, since a
lost disk would report too low a height. Requiring a quorum had been rejected because a partly connected validator then calls a live chain
stalled. That is now accepted: it cannot tell that case from a faulty peer replaying old blocks. A peer that lies upward can raise the age
only if the quorum needs it, and then it could halt the chain anyway.

Nothing bounds the age of a block that was final before the process started. Reporting a huge age would be safe, but useless in the usual
halt, where clocks are right. The node gives the wall clocks' estimate, marks it, and keeps it above every threshold of a stall.

## Result

The simulator's tolerance is now zero, and it also checks validators that are catching up. The cost is a higher age on a live chain, because probes
are about 100 ms apart: 57 to 122 ms in one sample of four real validators, against 17 to 24 before.

## What went wrong on the way

- The first version pushed a status after each update while the ingress was stalled. The ingress got a result before its status, so the first
  fresh block after a halt had the old age. One task now sets both.
- `Overload.PausesAndADeadValidatorCauseNoRefusal` began to fail, and the higher age was the suspect. It passed on 33 of 56 other seeds before the
  change and on 28 after, so the change had only shifted the timing.
- One of the 2,500 seeds showed the opposite fault. An idle direct client said `stalled` at some epoch changes and left its validator, because
  a pushed status without a certificate counted as news of its old head.

# Distant, dead and resuming validators

"Model" figures are from the simulated cluster of [verdict-latency.md](verdict-latency.md) at 150,000 orders/s, as means of two
to four seeds. "Real" ones are from 21 processes with the same stakes on 16 vCPUs of a machine that had other work, in
alternating runs. Latencies are p50 / p99 in ms.

## A quarter of stake 200 ms away

On separate hosts this raised finality from 96 / 148 to 153 / 360 and checks per order to 10.3. The model reproduced the checks
but only a quarter of the latency. It has no bandwidth limit and no TCP, so the rest may have a cause that is still there.

| Model | Finality | Wait for the last verdict | Checks per order |
|---|---|---|---|
| Old, all near | 98 / 144 | 14.9 | 7.9 |
| Old, five distant | 111 / 184 | 18.6 | 10.0 |
| New, all near | 94 / 134 | 11.1 | 7.5 |
| New, five distant | 98 / 142 | 8.4 | 8.0 |

- **The distant validators checked their share for nobody,** 1.9 checks per order, because only their peers knew that they were
  skipped. One that a quorum suspects now takes no duties: 10.05 to 8.27 checks by itself.
- **One overloaded validator put the distant ones back among the checkers.** Nobody was skipped unless the rest were a quorum,
  and 25% of stake plus one stalled large validator is not. Now only overloaded validators are subject to that condition. This
  was found by reading, and not measured apart from the other changes of the scheduler.
- What remains is consensus, which needs 89% of the near stake: 21 to 26 ms from proposal to finality.
- The distant validators still fetch 3-10 batches a second each in the real runs. That was left alone.

Real, 1,500 orders/s, with a user-space relay that delays packets between two network namespaces, and no round timed out. The
new binary also had other changes to sockets and signatures.

| Three runs each | Finality | Checks per order |
|---|---|---|
| Old, five distant | 58 / 184, 80 / 215, 61 / 96 | 9.1-9.5 |
| New, five distant | 55 / 95, 66 / 113, 62 / 98 | 7.5-7.6 |
| New, no delay in the relay | 60 / 98, 61 / 98, 63 / 107 | 7.5-7.6 |

## A third of stake killed

Results had stopped for about 5 s in a fault run with two verifiers per validator. I had guessed at the step delays. They are
the second of two causes:

1. With 33% down, any overloaded validator made the rest no quorum, so the dead were checkers again.
2. Their replacements stepped in one per step, and a step grew to 110 ms with the backlog. Up to half of all checks were step-ins.

The model never stopped for 5 s, so the fault run, whose faults overlapped, may have had a third cause. Its worst wait for a
block's verdicts was about 1.7 s.

| Model, two verifiers each | Old finality | New finality | Step-ins, old and new |
|---|---|---|---|
| Four large validators killed | 414 / 573 | 122 / 221 | 26%, 5% |
| Six neighbours in the ring killed | 587 / 950 | 123 / 230 | 53%, 4% |
| The same with checks of 230 µs, which is over capacity | p50 812; 14% refused | p50 511; 5% refused | 51%, 8% |

Real, 3,000 orders/s, four large validators killed after 3 of 10 s: 67 / 151, 63 / 120 and 128 / 987 before; 63 / 113, 64 / 109
and 60 / 99 after.

Two smaller changes belong here. Step-ins are now taken oldest batch first, and go before duties only for a batch 100 ms older
than every duty. Taking both strictly by age fed itself, as in [shared-verification.md](shared-verification.md): 352 / 586 against
117 / 234. And each variant of a rank list has other first substitutes, which was worth 3 ms and a quarter of the local pool's
work. Leaving skipped validators out of the median backlog made no measurable difference.

One validator killed and restarted on an empty disk raised the model's finality from 98 / 145 to 101 / 151 before, and from
94 / 134 to 95 / 140 now. The p99 of 223 ms on separate hosts was not reproduced; the model's snapshot is small and costs no
processor time.

## Six paused validators resume together

Blocks had stopped for 0.3-0.6 s. The model did not show it, and my first guess, that they were trusted as leaders before they
had reconnected, was only close. Logs of real processes showed three causes:

1. **They counted as voters.** They were no longer silent, but too far behind to vote. When one of the other 15 timed out, the
   round was lost, yet all waited for the certification timeout: 316 ms in one log.
2. **They led again at once.** Consensus reaches the newest block in one exchange, so they stopped lagging while their execution
   was 160 blocks behind. Such a leader's batches took up to 170 ms to fetch.
3. **On one machine they take the others' processors** for about 300 ms. Verification runs at background priority, so its backlog
   rose to 160-260 ms and results waited, while blocks went on. This is unchanged.

A validator whose execution is more than 30 blocks behind that of a third of stake is now suspected, and is not counted on for a
quorum. Longest gap between results at the resume, equal stakes, in ms:

| | Before | After |
|---|---|---|
| The six on processors of their own, pauses of 8 s | 115, 125, 192, 256, 291, 316 | 67, 77, 92, 103, 136, 144 |
| Shared processors, pauses of 3 and 5 s | 125, 133, 144, 158, 268, 283 | 100, 111, 112, 130, 144, 188 |
| Shared processors, pauses of 8 s | 221, 243, 291 | 301, 400, 431; with extra logging 172, 197 |

The last row is worse in the alternating runs, and I did not establish why. The logged run showed only the third cause.

## Leader faults again, on a machine that was losing its processors

`measure-leader-faults` with 21 validators on one 32-vCPU machine at 3,000 orders/s, release 0.3.0. Kills gave gaps of 54-86 ms, and a new
pre-confirmation within 31 ms. Then each scenario was worse than the last: pauses up to 125 ms, cut links up to 193, and 7-15 blocks/s with six validators down. I suspected
state that accumulates. Fresh devnets right afterwards showed other tenants taking 10 vCPUs:

| Six down: blocks/s, killed; paused | 10 vCPUs stolen | 1-2 stolen |
|---|---|---|
| 0.3.0 | 18.9; 10.6, with 875 of 39,000 refused | 20.0; 19.6 |
| 0.2.0 | 11.8; 18.5, nothing refused | 19.9; 19.4 |

So the slowdown was the machine's. The refusals are probably congestion control's, which takes lagging blocks for overload.

# The baseline

Commit `9bd9770` is the first that does the main job: `tuvalo bench` passes `check` with 4 validators. Later versions are
measured against it.

At 2,000 orders/s for 3 s with 4 validators on loopback and the `standard` proof: pre-confirmation p50 2.1 ms, p99 5.8 ms;
finality p50 36 ms, p99 76 ms; 20.0 blocks/s.

It did not hold any higher target. On 21 separate hosts it collapsed at 60,000 orders/s with proof `none`, to 1.1 blocks/s
(`dissemination.md`). On one 32-vCPU virtual machine, 30 s runs, `standard` proof, alternating with commit `7c8ffb8`:

| Offered | Commit | Finalized, three runs | Dropped |
|---|---|---|---|
| 21 validators, 300,000 orders | `9bd9770` | 32,082; 37,563; 57,864 | 107,077; 124,037; 112,511 |
| | `7c8ffb8` | 159,431; 170,305; 205,002 | 0; 5; 0 |
| 4 validators, 1,200,000 orders | `9bd9770` | 330,130; 422,813; 584,456 | 439,792; 438,663; 411,659 |
| | `7c8ffb8` | 952,483; 842,420; 1,036,418 | 0; 0; 0 |

`check` passed in all twelve runs. The orders that were neither finalized nor dropped were refused.

The only bug between the first link and the first trade: the ledger's initial key ring had a zero chain id, so every record
of epoch 0 failed its signature check, and the first epoch key was never announced. Invalid records are skipped silently by
design, which hid it.

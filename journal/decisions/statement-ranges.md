# Statements by range

## Problem

`--from` filtered only the printing. One day of a busy maker cost its whole history, extrapolated to hours and 50 GB, and a dormant trader's proof read every block since its last entry.

## Decision

A note's index ascends with time, so a search finds the last note before the range. The scan continues from it to the first note after the range, and keeps one entry per epoch. Those two notes bound the
range, so the checks of indexes and balances show that nothing between them is missing, and proofs of absence are needed only where the account was idle inside the range. No format changed.

Starting at the range's first epoch with no earlier note was rejected: an observer could withhold the range's first entries, and no balance would contradict it.

`statement_bench --benchmark_filter=read_statement`, with `--prove-complete`, epochs of 10,000 blocks and the observer on the same thread. CPU time of one run on a shared host:

| | 50,000 blocks | 500,000 |
|---|---|---|
| A maker, the whole chain | 10.6 s for 100,000 rows | 106 s for 1,000,000 |
| A maker, 10,000 blocks | 2.1 s for 20,000 rows | 2.4 s |
| A dormant trader, the whole chain | 1.3 s | 11 s |
| A dormant trader, 10,000 blocks | 0.6 s | 0.8 s |

## Not solved: a dormant trader's whole statement

It still reads every idle block, at 22 µs each: 4 hours for a year, against a target of 2 s. Public data has no commitment from which an account's absence over many blocks follows.

| Option | Cost of a year's proof | Drawback |
|---|---|---|
| The heartbeat commits to the note count, as on paper | Constant | A viewer key cannot log in, and observers hold no heartbeats |
| Validators sign the account's last epoch and note count, sealed to its viewer key | Constant | A new request to more than a third of stake, which shows them who reads |
| A closing output for each account that had notes in an epoch, with their count, at a height that the account's channel picks in the next epoch | One bucket per epoch: 8,760 in all, and a scan of the last two epochs | 160 bytes per active account and epoch, and a new rule in settlement |

The third works from an observer alone, and would also make `--prove-complete` cheap for everyone. With any of them, verifying 8,760 epoch proofs takes longer than 2 s, unless unchanged sets are skipped.

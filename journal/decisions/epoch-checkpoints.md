# Epoch checkpoints

## Problem

Each connect verified every epoch since the genesis. After a year that extrapolates to 43 MB and up to 68 s, for every terminal command.

## Options

| Option | Result |
|---|---|
| Each proof names the last epoch in which a key or stake changed | It helps only while stakes stand still, and changes a signed format. Not built |
| Store every verified validator set, and decode on demand | About 30 MB a year for 21 validators, still growing. Not built |
| **Store the genesis and the last four proofs** | 16 KB for 21 validators |

The client trusts the first of the four sets and verifies the other three proofs. So damage shows without a checksum. A result of a skipped epoch cannot be
verified, and the client would fetch it for ever, so a `resume_after` below the checkpoint is refused by name.

Loading a checkpoint of epoch 10,000 with 21 validators took 18 to 21 ms of processor time in TypeScript with native signatures (three runs, on a loaded machine).
The rest of a connect does not depend on the epoch. C++ checks the same 45 signatures.

Whole connects were timed on a devnet of one validator with an epoch every 0.5 s, on a loaded host.
The C++ column is a whole `tuvalo balance` process, with its read. Times are in ms.

| Epoch | TypeScript, first | With a checkpoint | C++, first | With a checkpoint |
|---|---|---|---|---|
| 2,400 | 422 | 18, 20, 24 | 149 | 75, 75, 89 |
| 4,430 | 747 | 20, 27, 33 | 200 | 54, 78, 93 |
| 11,900 | 969, 1,022, 1,027 | 31, 31, 31, 36, 38, 40 | 834, 838, 842 | 38, 38, 41, 79, 79, 81 |

The last row is of another chain, on shared Xeon vCPUs. The shortest epoch that a genesis allows is 0.5 s, so 10,000 take 83 minutes. A build whose only change was to allow a block interval of 2 ms
executed 11,900 real epochs of 50 blocks in 19 minutes, and also served as the C++ client. Both targets hold: 200 ms in C++ and 1 s in TypeScript, whose whole process took 220 to 257 ms.
With 50 ms blocks a connect waits up to one block longer. A chain of 21 validators was not run that far; its checkpoint adds the 18 to 21 ms above.

## What a first connect trusts and costs

It trusts the chain id, and that no past quorum has signed another history since it left. It still verifies every epoch: 70 µs each in C++ and 85 µs in TypeScript with one validator, and a signature check more for each further signer. A checkpoint from a source
that the user trusts removes both the cost and the second assumption.

The gateway keeps no checkpoint yet. It looks up the first epoch with fill numbers, and may resume from far back.

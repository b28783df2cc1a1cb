# An independent check of bundles and heartbeats

A tester (a model) that wrote none of the code used the real programs for about 35 minutes, fixes included, on devnets of 4 to 21 validators that shared three busy cores.

## What was promised

| Promise | Checked as |
|---|---|
| P1 | Every `saved` outcome is in the account's updates after all faults, at its height and with its refusal |
| P2 | An id is accepted once and in the order submitted. A bundle's orders share a block. An atomic bundle places all or none |
| P3 | Every action ends. `preconfirmed` precedes `sequenced`, which precedes the end. Nothing dropped or unsent executes. Each update comes once and in order, also after `resumeAfter` |
| P3, gateway | An error other than -1007 means no effect, -4116 means that the order exists, and an acknowledged order is known after a kill |
| P3, faulty validator | A lie or an omission is found within 2 s, and no honest validator is accused |
| P4 | A read equals the replay of the updates up to its height, has the latest known update, and works in a halt with one validator |
| P5 | No public number follows a bundle's size or an action's kind |

## Faults under load

Four TypeScript traders (light, direct with a trade-only key, restarting, and one with 300 USD) and a gateway sent batches of 1 to 200 beside `tuvalo load`. Validators were killed
singly and all at once, paused singly and up to all but one, and restarted on old and empty disks. The gateway was killed every 4 to 13 s, and lost batches were sent again.
A checker of the tester's own compared the record with the updates that a new client fetched afterwards.

| Run | Validators | Besides | The tester's checker | `check --strict` |
|---|---|---|---|---|
| 70 s | 4 | Atomic bundles in the load | No violation | Passed |
| 60 s | 7 | `standard` proof, epochs of 50 blocks, bursts of 10,000, 83% of the load refused | No violation | Passed |
| 90 s | 5, unequal | Subscriptions to the markets, `SEQUENCED`, 46 epochs | No violation | Passed |
| 80 s | 7, with verifiers | A cascade | One read in a halt was 5 blocks below an earlier one, which the SDK allows | Could not verify P2, since the tester's orders traded with the load's and were in no history |
| 80 s | 4 | The gateway paused and the traders' loop blocked for up to 3.4 s | No violation | Passed |

The C++ SDK ran only inside the gateway, the terminal and the load. The lying proxy ran only against TypeScript. The checker had no planted violations.

## Other attempts

| Attempt | Result |
|---|---|
| Batches of 0, 1, 128 and 129, 40 mixed expiries, bursts of 10,000, seven kinds of atomic batch | Right outcomes or clear errors |
| Unregistered, unfunded, 12 USD and emptied accounts, and a key revoked inside a batch | Right. An unfunded account's batch of 128 is always refused, and one of 64 passes |
| About 2,100 signed bundles with 19 kinds of mutation in their header, slots, sequence, signature or proofs | No crash, no second outcome, and no promise for an invalid one |
| Gateway batches of up to 201 that place, modify and cancel, with repeated ids and races | Its open orders equal the chain's |
| The gateway's atomic batches, with races and 12 kills amid a batch of 100 | All or none, and once after a retry |
| 64 and 65 actions of two slots, and 300 of mixed sizes | Each has its outcome, and 65 get a clear error |
| A gateway and chain of release 0.5.0, killed amid batches and upgraded, three times | After retries, each of 240 orders rests once |
| 128 cancels at nine times the capacity | 56-67% pass as one bundle, 13-15% in bundles of 16, and 1-11% alone |
| Blocks of 10, 250 and 400 ms, and client clocks up to an hour wrong | A clock that is an hour fast costs one move |
| Public metrics with bundles of 1 and 32 | No difference above the noise |
| Order counts of quiet blocks | A registration shows as three orders, and a change of keys as two. `docs/privacy.md` now says so |
| A proxy that replays slowly, misstates heights and ages, or omits messages, in 18 variants | [C63](../bugs/c63-lagging-validator-hides-updates.md), [C60](../bugs/c60-withheld-markets-unnoticed.md), [C61](../bugs/c61-first-validator-sends-no-heartbeat.md) |
| Halts with one validator left | [C59](../bugs/c59-first-read-in-a-halt-times-out.md), [C62](../bugs/c62-connect-error-hides-the-height.md) |

After the fix of C63, a validator that understates ages hid an update for at most 1.9 s. One that gave the age 1.4 s hid it for 2.4 s, and one that gave true ages for 3.4 s.

## The first bundle that was dropped

On a starved devnet of 21 validators, a TypeScript trader's first bundle used to end as `dropped`. Its expiry was set before its envelope was sealed, and the first seal built
the tables of the JavaScript X25519. That took 66 ms on an idle core and over 600 ms here, more than the order's ten blocks. With the SDK from before `2c8206c6`, which moved
X25519 to OpenSSL, two of four first orders were dropped and the other two saved in their last two blocks. With the later SDK none of 20 was dropped.

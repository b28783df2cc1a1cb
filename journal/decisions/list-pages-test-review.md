# A second reading of the tests that pages replaced

An independent tester (a model) compared the tests of both SDKs and the terminal at `36601c9f` with their successors, after [pages](list-pages.md) replaced the reads by votes.

| Earlier test | Finding | Action |
|---|---|---|
| `LaggingValidatorTest.NoReadIsOlderThanTheResumedHeight` | Deleted without a successor, although the rule remains | Restored unchanged. It passes |
| Terminal, "cancel-all succeeds without any confirmed read" | The successor accepts either result, so nothing made the cancel overtake its read | A new test on 300 accounts does. It showed that an empty list is now nearly always `null` ([C70](../bugs/c70-cancel-all-waits-for-a-heartbeat.md)). A failed read is checked only in `order_events_test.cpp` |
| `StateViewsTest.AViewOmitsTheOrdersPastTheLimit` | It bounded a block's work. The successors do not | [C67](../bugs/c67-deferred-cancel-lists-every-block.md) is fixed. C68 has a test that is expected to fail |
| "Outvoted" forgeries of a balance, a height and a copy, in both SDKs | The successors reject the same forgeries, and also forged, missing and truncated pages | None |
| `AHaltWithOneValidatorLeftGivesTheLastConfirmedState` and its TypeScript twin | An honest lone validator now answers, and a forging one causes an error with height and age. No answer is wrong | None |
| `AHaltWithOneValidatorAheadGivesTheEarlierState...`, `NoReadIsOlderThanThePreviousOne` | They replay true old proofs instead of editing a height. As strict | None |
| Reads from validators that are never at one height | The mechanism is gone. Distant and single validators are tested | None |
| The bounds for C61 and C63 | Stricter: 2 s for 4.5 s, 40 blocks for 70, and two more ages | None |
| TypeScript, "C40: transferred once" | It retries, so it passes if any read takes one copy. The C++ twin is exact, on a virtual clock | None |
| TypeScript, "C55: answering late" | It turns the lag check off, so that its own rule is still the one tested | None |
| TypeScript, "reads and a drop need no validator's unproven word" | `accountReply` is now the proof, so it must pass | None |

The ledger's and the ingress's moved tests were not compared, except the five that now run to height 140, whose assertions are the same.

# A funding payment in a test of real processes

## Problem

The example maker's statements must reconcile with rebates, transfers and funding. Funding settles at each full hour, so its test had none.

## Options

| Option | Verdict |
|---|---|
| A chain parameter for the interval | A rule of consensus that only a test needs |
| Start the clocks shortly before a full hour | A slow machine reaches the hour before the positions are open |
| Step the clocks of running nodes | Block time follows a step only after 30 s |
| libfaketime | Another package, and it also intercepts timed waits. Not tried |
| **Start at a full hour, and restart the nodes an hour later** | Chosen. Block time follows the wall clocks at once after a restart of all validators |

`tests/clock_offset` is preloaded into the nodes and shifts only `CLOCK_REALTIME`. The traders and the example maker keep the host's clock, and stay connected through the restart.

The test computes the expected payment from the published rate, the mark and the filled size. It then closes each position, and requires exactly that amount in the account's events and in its statement, whose entries
must sum to the balance. The rate covers only the seconds that the chain ran, so a payment is some tens of micro-USD.

# B15: `contract deploy` accepted deposit ids that the chain had used

**Found by** an independent tester (a model). It upgraded a chain of release 0.5.0, and copied the docs' command with `--first-deposit-id 0`. Two of the next three deposits were never credited, and the bridges locked the contract.

**Cause.** Nothing checked the option, and no command showed the highest credited id. The contract cannot be changed afterwards.

**Fix.** The validator's view has that id, and `deploy` refuses a lower option and names it. It also checks the periods and `--lock-stake-bps`, which gave the contract's error in hexadecimal.

**Tests.** `checkDeploymentOptions` in `tests/bridge/bridge_round_trip.test.js`.

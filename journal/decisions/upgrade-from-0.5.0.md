# Checking the upgrade from release 0.5.0

A tester (a model) followed the [steps](../../docs/upgrades.md#leaving-release-050-or-earlier) with the program and the TypeScript SDK of 0.5.0. The driver is not in the repository, because it needs that release.

The chain had four validators with a verifier each, an observer, an oracle feeder with a mock source and a gateway, with the proof profile `standard`, on two shared vCPUs. At the stop, `tuvalo load` sent 200 orders/s, a
TypeScript trader 25 market orders a second, and two clients named market orders through the gateway. Validator 0 kept its old settings and `tls.key`. The others made the changelog's changes.

| Check | Result |
|---|---|
| From the restart after SIGKILL to a healthy status on version 4 | 1.0 s |
| Hashes and result roots of the 284 blocks before the stop | Unchanged |
| The TypeScript trader, resumed with the new SDK. It sent its 2 unresolved ids again | 92 orders, and 92 fills in its updates, its statement and its position. A repeated id of a saved order was refused |
| The gateway's three resting orders and a stop, with its dead-man switch disarmed | Unchanged, with their ids |
| The gateway's 44 names, each sent again | Each had filled once. Its trades were unchanged |
| A deposit that one validator had attested | Credited once. The hexadecimal id got status 400 |
| A `history` state file of 0.5.0 with 64 entries | It resumed to the whole statement |
| Verifiers, listed by `tls_key` or by `consensus_key` | All connected |
| `[[archives]]` added in a rolling restart, and the upgrade's heights pruned | `archive verify` passed |
| An observer with an empty disk, from that archive | The same blocks, the same statement with `--prove-complete`, and the proof of a withdrawal of 0.5.0 |

One step was wrong: [D35](../bugs/d35-feeder-check-fails-before-the-upgrade.md). The empty observer was backfilling for about a minute, until the archive had the group of its start height.

`tuvalo check` was not run, because the old load was killed with the nodes and no history holds the other clients' orders. So the load's own orders are covered only by the unchanged roots.

A second run, with SIGTERM and a later commit, passed the same checks.

A third run, with SIGKILL at commit bfcffe09, also passed: version 4 after 0.8 s, 272 unchanged blocks, 85 fills for 85 TypeScript orders, and one fill for each of the gateway's 41 names.
At that commit the programs of the tarball and the Debian package each ran a devnet with the page, a fill and a paid withdrawal, and the example maker traded with the npm package.

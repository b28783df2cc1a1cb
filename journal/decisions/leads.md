# Leads from the tests of release 0.4.0

Independent testers (models) suspected these without reproducing them. Each id has its own file here, and the README's known
issues say which are open. Runs used the real programs on one busy machine.

| Lead | Result |
|---|---|
| Two wrong gateway statuses under partitions | Not reproduced in five recorded fault runs. K3 and G37 are similar |
| A stale validator skips the gateway's outage guard | G19 |
| A stream misses trades during a reload | G20, at the first load. Not seen after a long outage |
| An order of 0.3.0 executes twice | L3 |
| Unread replies take 4 GiB | O4. With its fix, 100 connections sent 1.7 million requests and were all closed. The process still peaks at 1.9 GiB. The limit of 1 GiB of queued bytes holds: [O4](../bugs/o4-unread-replies-exceed-limit.md) accounts for the rest |
| Connections are one pool | S1 |
| Old `DropRequest`s count against no share | No denial reproduced. During 115,200 requests on 100 connections, another account got 20 of 20 statements, within 159 ms. With 256 entries a request for a busy account, it got 5 of 5, within 971 ms against 10 ms. Fixed as [D28](../bugs/d28-searches-and-pushes.md) |
| Pushes count against no share | Not tried on real processes. Fixed as [D28](../bugs/d28-searches-and-pushes.md) |
| Small withdrawals fill the queue | X18 |
| One-lot orders use up liquidation steps | X17 |
| Inherited orders get rank 0 | O3 |
| Blocks stop behind a slow relay | Not reproduced as such. Slow and long links gave K18 and O2 |
| A starved verifier costs more than a dead one | One costs little. With all starved, median finality was 229 ms, against 36 ms with all paused. Not changed |
| A gap of 4.4 s at a uniform 400 ms | About one block a second, with gaps of up to 3 s. Longer delays gave O2 |
| Two far-behind validators halt the chain | D20 |
| A first quorum of fast clocks steps block time | V14 |
| The last copy of an epoch proof is lost | Damage is D7. 124 rounds of damage lost no proof. Nor did replacing every disk in turn, after damage on four running or three stopped validators of four. Damage on all four while stopped is D29 |
| An observer's repair drops intact bodies | D21 and D25 |
| A renewal's logout counts as "not authorized" | C9 |
| A shortened key keeps its expiry | S2 |
| `deposits` twice in one request | Reproduced: status 200, and the first list is never credited. Fixed as [D26](../bugs/d26-repeated-json-key.md) |
| `descriptor` takes any address | C25 |
| `devnet deposit` retries a 400 | C26 |
| `order modify` calls a stop "not open" | C24 |
| `lanes.max_direct_bytes_per_second = 0` | L1 |
| `PUT order` ignores options | G24 |
| The systemd units and the `.deb` | The unpacked package ran a validator, the units pass `systemd-analyze verify`, and the roles' system calls fit their filter. Not run under systemd |
| Alert rules | `promtool` on real scrapes: right for a dead node, a halt and slow disks. A stuck sync was D22. Not run in Prometheus |
| Fee shares | No fault: they follow stake and presence, and are conserved |
| `evidence submit` | No fault: equivocations slash once, and seven invalid inputs are refused. A broken promise slashes once, and not with too few signatures (`SlashingTest.AssembledEvidenceOfABrokenPromiseSlashesItsLeader`) |
| `resume` retracts no `delist` or `settle` | V30 |
| A slashed validator's votes count | V31 |
| Admission votes survive a departure | V32 |
| `descriptor` takes 0.0.0.0 | V33 |
| A move to another address | No fault: four validators moved in turn, two before and two after the change was in force, and each was healthy at both addresses. The steps are in `docs/staking.md` |
| The feeder's clock stops in a suspension | V34 |
| Disk faults during set changes | No fault in 98 changes |
| Faults with 21 validators, or near the peak | No fault at 50 and 100 orders/s. Two runs with clients did not complete on six shared cores; in one, blocks stayed stopped for 5 minutes. Not tried near the peak |

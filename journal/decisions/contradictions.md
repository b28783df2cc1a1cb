# Where the documents contradicted the brief or each other

An independent reader (a model) listed 26 such places in release 0.4.0. The first eight promised less than the brief. Each id has
its own file here, and the README's known issues say which are open. A verdict comes from reading unless it names a bug.

| # | Subject | Verdict |
|---|---|---|
| 1 | "Saved" takes commit votes | One round of votes cannot make a block irrevocable. The README says that it takes two |
| 2 | The leader orders its block | A faulty leader can, and the README says so, with the share of overtaken cancels. Honest leaders' inversions are X13, O1 and O3 |
| 3 | A third ending, `unknown` | Short of the brief after 7 minutes away, and the README says so. Avoidable cases were K2, K3, V1 and C8 |
| 4 | Halts | Exactly two-thirds is no quorum, by the brief too. The README says that a third's lost disks end the chain. The estimated age is K12 |
| 5 | Links other than the viewer key | Validators are outside the brief's promise, and the README says that they can link. Public leaks are S4 and K29 |
| 6 | Pre-confirmation in 15 ms | Missed at p99. The README says so, and that the figures are older |
| 7 | Losing 29% of stake; verification | K16. The README names the 60 verifier hosts, and that a third of stake checks each proof |
| 8 | Catch-up figures | Not measured again. The README and recovery.md say that they are of protocol version 1 |
| 9 | A pre-confirmed order "will be" in a block | Wording: the brief allows an explicit drop. sdk.md and gateway.md name the failed round, as promises.md does |
| 10 | A drop after a kept promise | Bug K1, which T1 and T2 hid. The exception is gone from performance.md |
| 11 | A dead leader costs one slot | Real hosts miss it at the peak, and no speed work was done. The promise stays; it and the README give the measured gaps |
| 12 | A third, or more than a third, on old disks | Wording. All pages say more than a third |
| 13 | Old disks; votes during a download | Wording. One old disk recovers, and operations.md says why many must not be risked. A vote needs the chain's head and not its state, which promises.md spells out |
| 14 | No backup needed | Wording: a queued deposit is not saved, and its feed sends it again. An unnoticed loss of the queue was K7 and D24. Old bodies are an observer's job |
| 15 | Health with a gap in history | Giving up too early was D2 and D3. The pages agree: all history that any validator holds |
| 16 | A gateway on an unsupported version | The pages agree: the gateway exits, and the C++ SDK reports a connection error |
| 17 | An id is refused "from then on" | Bugs X12, X28 and K4 |
| 18 | Trigger orders outlive a cancel-all or the switch | Bug X37 for the switch. The gateway's two cancel-alls each end all orders of their own list |
| 19 | No new risk on a stale mark | Bug L4, fixed from version 3 |
| 20 | Limits of liquidation | Wording: the exchange's rules forbid it on a stale mark, and X5 was a liquidation on a paused one. promises.md names the limits of trading-rules.md |
| 21 | Cancels "always work" | The terminal sends cancels and reduce-only orders in a halt, as the gateway does. The phrase in trading-rules.md is gone; refusals under overload were not examined |
| 22 | Missed updates, forgery, resumption | Bugs K13 and K28. promises.md says what the TypeScript SDK resumes |
| 23 | Every offence is slashed | Bug K26. Validators submit double commit votes on sight |
| 24 | Histories of 0.1.0 | Bug L2, fixed |
| 25 | Secrets as arguments; overwritten files | Overwriting was D14 and D15. history.md speaks of a trader's secrets; `--key-seed` makes only a devnet's keys |
| 26 | A complete archive | Bugs D6 and K11, fixed. With `verify_proofs` an observer stores no unchecked height |

# A statement that says how complete it is

The trading page called a statement "verified" while it lacked a deposit and a withdrawal of equal size. The first guess was
the known gap in the lookup: an observer can withhold a run of notes at the end of an epoch if they leave the balance as it was.
That guess was wrong, because the observer was honest. To spare lookups, the page read the statement again only when the balance
or the last trade differed from its last row. Any entries that cancel out defeat that test.

| Option | Verdict |
|---|---|
| Read again when the gateway sees an account update | Exact, but the observer would learn the time of every update from the time of the read |
| Read once a second while the statement is shown | Chosen. The reply is limited to the rows shown |
| Prove completeness on every read | At 1 KB per block and 20 blocks a second, the first read of a day-old chain is 1.7 GB |

The word was wrong too. "Verified" described each entry, and read as a claim about the set. The page and `tuvalo history` now
give the height that the statement reaches, and either "proven complete" or that the observer could have withheld entries. The
page also warns when the observer is more than 40 blocks behind the gateway.

A cheap proof needs the chain's help, such as a count of the account's notes in each note and in an authenticated read. Notes
keep their encoding, so that was not built.

## Markets listed after the genesis

Units turn ticks into money, so they must be proven like the entries. The observer indexes the heights whose public result
changes a market, and serves those results under the tip's history root. Asking a validator was rejected: its answer has no
proof, and a statement must work with every validator down. Scanning all public results costs as much as proving completeness.

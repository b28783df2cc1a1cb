# One stale `ACCOUNT_UPDATE` under random faults (not reproduced)

**Found by.** A tester's random fault script, once, with seed 9101. A stream's last `ACCOUNT_UPDATE` differed from the statement
6 s after the load. The output was not kept, and the script's seeds do not reproduce its timing.

**Attempts.** A copy of the script also checked every `ACCOUNT_UPDATE` for its order, presence, balance and position. It ran 4
times for 60 s with that seed, and 16 times for 7 s with frequent price gaps, which caused liquidations and deleveraging. The
violation did not recur, and in the short runs each stream's last event came within 0.1 s of the load's end. The stricter check
found [G33](g33-margin-transfer-event.md), an event whose position is not that of its block.

**Candidates.** G33, if its read came from a lagging validator. Or a late event: a fill's event waits for a read of the account,
which can wait behind another, and each has a timeout of 5 s. Neither is established as the cause.

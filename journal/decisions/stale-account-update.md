# A stale `ACCOUNT_UPDATE` under random faults

**Found by.** A tester's random fault script, with seeds 9101 and 25006. A stream's last `ACCOUNT_UPDATE` differed from the
statement 6 s after the load. The script's seeds do not reproduce its timing.

**Attempts.** A copy of the script also checked every `ACCOUNT_UPDATE` for its order, presence, balance and position. In 20 runs
the violation did not recur, but that check found [G33](../bugs/g33-margin-transfer-event.md). It recurred with four runs at once on
three cores.

**Cause, in that run.** The script compares its last stream even if that has closed, and stops reconnecting when the load ends.
It had killed the gateway, which gave no new listen key in time because the starved chain kept stalling. The events were right
up to the kill. The first two reports did not record whether their stream was open, so for them this is an inference. The second
also ran on overloaded cores.

**The other candidate.** A fill's event waits for a read of the account, which can wait behind another, and each has a timeout
of 5 s. Such an event is late, but neither lost nor out of order.

# G27: A backup of a stopped gateway skipped the outage guard

Found by an independent tester (a model).

Cause: A clean stop was taken as proof that no record was lost, so a name that the chain had forgotten executed twice.
Fix: A gateway's id
that the journal lacks after a gap raises the guard too. [K4](k4-hashed-ids-forgotten.md) later widened that to every gap and to
new journals. Test: `OrderStoreTest.AGatewaysOrdersInAGapShowThatACleanlyStoppedJournalIsOld`. It fails with the fix taken out.
Cost: with two gateways on one account, a long outage can need an acknowledgement.

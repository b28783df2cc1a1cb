# X63: many interleaved counters that skip ids lose a few (open)

**Found by** an independent tester (a model), on the exchange library. Release 0.5.0 has it too.

**How it shows.** A search covered 2 to 16 counters, 100 to 10,000 USD and 1 to 50 orders a block. In 4 of 243 layouts, 36 to 138 of 80,000 new ids got `client_order_id_too_old`.
All four had 10 or 12 counters that skip a tenth of their ids. No id executed twice.

**Cause.** Not established. In a related case, the end of a slow counter made a multiple of the step look likelier than the step, and such series filled the account's 32.

**Workaround.** Give each client a range of ids of its own.

**Test.** `ClientOrderIds.KnownIssueX63EightCountersWithManyRefusalsLoseSomeIds` is expected to fail.

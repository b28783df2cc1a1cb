# K20: one trader can delay a block for everyone (open)

**Found by** the project's measurements ([bystanders](bystanders.md)). One order that fills 65,536 others delays its block by 0.2 s, and skipping 4 million cancelled orders takes up to 0.45 s.

**Cause.** A block's shared match steps exceed what it can settle in one slot. Skipping a cancelled order uses no step.

**Attempt.** With 16,384 shared steps, `Limits.MatchStepsAreBoundedPerBlock` fails, because it requires a sweep of 40,000 orders to fill. The lower limit would cancel most of a large, valid order
to avoid a delay that loses no data, so it was not kept. Its timing was not measured. Metering the skips was not tried: whether an order has been skipped is not in the state's encoding, so
validators that started from different snapshots would disagree.

**Test.** `Work.KnownIssueK20OneOrderFillsMoreThanABlockCanSettle` is expected to fail. No test shows the skipping.

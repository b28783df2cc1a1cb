# C13: a cancel exited with 1 and then cancelled its order

## Found by

An independent tester (a model).

## How it showed

`order cancel ID --market M` failed with `unknown_order`, and the order that followed was refused as
`cancelled_before_arrival`.

## Cause

The chain refuses the cancel of an unused id, and blocks that id. The command took every refusal for no effect.

## Fix

After that refusal the command reads the account. If the id is not known as used, it exits with 0 and prints
`blocked_id` and `blocked_until_height`. If the read fails, it exits with 3. The report does not know the chain's limit
of 65,536 blocked ids per account.

## Test

The test "C13" of `tests/terminal-reports.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

One more read after such a refusal. A script that took exit code 1 for an unknown id must read `cancelled_orders`.

## Second attempt

A second tester (a model) got `blocked_id` for an order that had filled 4,000 ids earlier, because the chain's list of
used ids omits closed gaps. An unlisted id now counts as unused only above the highest one of its bit length. Otherwise
the command exits with 3 and names both possibilities. The second "C13" test covers it.

# C19: a restarted feeder fed a frozen price

## Found by

An independent tester (a model).

## How it showed

A source repeated a price with a timestamp of a day ago. Each restart, and `--once`, fed it again.

## Cause

The time of the last change was in memory, and the source's timestamp was only compared with its previous value.

## Fix

The feeder keeps each price's last change in `state_file`, and compares a timestamp with the clock. Without a usable
file it waits for a change. So it does for a price without a timestamp that changed while no feeder ran, and `--once` then
waits too. A feeder without any price posts an empty list, which ends the prices that a test chain holds. Those had hidden a dead feed.

A tester (a model) then saw that `--once` took a sequence number above 10^9 for an old timestamp. It now waits for that number to change.

That still fed, for `max_unchanged_ms`, a price without a timestamp that was already frozen at the very first read. Such a price
now waits for a change too, and the feeder says so, also under `--once`. `max_unchanged_ms = 0` declares a constant price.

## Test

Three tests "C19" of `tests/command-files.test.js` fail with release 0.4.0, and the one of sequence numbers fails with the first fix alone. "a first price without a timestamp is not fed unless it is declared constant" fails without the last fix, and `PriceFreshnessTest` covers it too. The tester's
case passes unchanged.

## Cost

A small file, written at most every 5 s. At a first start and after a downtime, a price without a timestamp is fed from its next change.

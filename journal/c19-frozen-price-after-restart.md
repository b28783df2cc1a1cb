# C19: a restarted feeder fed a frozen price

## Found by

An independent tester (a model).

## How it showed

A source repeated a price with a timestamp of a day ago. Each restart, and `--once`, fed it again.

## Cause

The time of the last change was in memory, and the source's timestamp was only compared with its previous value.

## Fix

The feeder keeps each price's last change in `state_file`, and compares a timestamp with the clock. Without a usable
file it waits for a change. Always waiting for one was rejected, because `--once` could then feed nothing. A source with
no timestamp that froze while no feeder ran is still fed for `max_unchanged_ms`: nothing dates that price.

## Test

The test "C19" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case no longer gets
through its set-up, because the day-old price is never fed and the devnet's own price keeps the mark fresh. It passes
with a timestamp that freezes at the first request.

## Cost

A small file, written at most every 5 s.

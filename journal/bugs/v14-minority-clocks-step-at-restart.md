# V14: a minority of fast clocks stepped block time at a restart

## Found by

An independent tester (a model).

## How it showed

Three of seven clocks were 30 days fast. All seven restarted, two correct ones connected 2 s late, and block time was 30 days
ahead for good.

## Cause

Without running chain clocks, each validator took the wall median of the first quorum that it heard, however widely the readings
disagreed.

## Fix

While the missing validators could still move that median by over a second, the chain clocks stay unset, for up to 30 s. After
that the running stake decides, as documented. Starting from the earlier readings was rejected: slow clocks would then hide the
outage from marks and dead-man switches.

## Tests

`BlockTimeAtARestart.IgnoresAWrongMinorityThatIsMostOfTheFirstQuorum`, which fails without the fix. The tester's script passes.

## Cost

After a restart of the whole committee with both wrong clocks and missing validators, blocks can resume 30 s later.

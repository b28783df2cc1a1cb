# C87: a statement that starts late accepted omitted entries

**Found by** an independent tester (a model).

**How it showed.** With `--from-epoch`, an observer omitted a whole first epoch unnoticed. With `--from`, it omitted a fill without a fee before the market's first fill of the range.

**Cause.** The first balance and each market's first position had no predecessor, so they were not checked.

**Fix.** Note indexes already cover such an entry's own epoch. Both SDKs now prove absence in the epochs before it, and a state file remembers how far. A range first looks for the market's previous fill in earlier
epochs, by doubling distances, and needs the proof only if the observer lacks them. The proof alone was rejected for ranges: a market that is first traded on the 28th would cost a monthly statement about 48 GB.

**Test.** `StatementTest.NoticesOmittedFirstEpochsOfAStatementThatStartsLater`, `RangeTest.NoticesAnOmittedFillBeforeAMarketsFirstFillInTheRange`, and "C87" in `sdk-statement.test.js`.

**Cost.** With `--from-epoch`, about 1 KB for each block up to the epoch of the last first fill. A range with a new market reads the account's earlier entries, two to four times.

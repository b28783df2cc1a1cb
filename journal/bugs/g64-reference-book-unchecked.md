# G64: a crossed, unsorted or rescaled book was served

**Found by** an independent tester (a model), by reading the code and with a mock venue.

**How it showed.** `bookTicker` gave the first level of an unsorted book as the best. A contract of 1,000 units gave prices 1,000 times the mark, around which a bot would quote. The list of all tickers passed on any row, such as a negative price.

**Cause.** Only the syntax of a depth reply was checked.

**Fix.** Books and tickers pass one check: prices rise from the lowest bid to the highest ask, and the best is within a factor of 5 of the mark. Units differ by 10 or more, and a narrower
band would refuse a true book in a crash or on a devnet. The list omits a ticker that fails.

**Test.** `tests/gateway/gateway_market_data.test.js`.

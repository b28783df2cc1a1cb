# C42: a late reply got forged market names and units accepted

**Found by** an independent tester (a model). A validator that answered just after 1 s swapped two markets in 12 of 12 reads, on a live chain.

**Cause.** For C39, a read of the markets asks only the client's own validator for 1 s. The fallback that takes one validator's word when too little stake answers measured its second from the same start.
So it applied before any other validator could answer.

**Fix.** In both SDKs, the fallback's time starts again at the first answer.

**Test.** `FaultyValidatorTest.AForgedMarketThatComesLateIsOutvoted`, which fails without the fix. The TypeScript half has no test of its own; the tester's script passes.

**Cost.** With too little stake reachable, a read of changed units takes a second after its first answer. Such a read, or one in a halt, still takes one validator's word, as part of C39. C39's second fix removed that fallback, and added "C42" to `sdk-reads.test.js`.

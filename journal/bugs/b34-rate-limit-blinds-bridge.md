# B34: a bridge never caught up under a rate limit

**Found by** an independent tester (a model). After 3 s of errors, the bridges exceeded their provider's limit for good.

**Cause.** Each head read all 450 blocks above finality again, each status 429 halved the page, and a failure discarded the progress.

**Fix.** Each block's logs are read once, unless a reorganization replaces it. `RpcClient` backs off at status 429, which shrinks no page.

**Tests.** `ContractReaderTest.ARateLimitDoesNotShrinkThePageAndEachBlockIsReadOnce`.

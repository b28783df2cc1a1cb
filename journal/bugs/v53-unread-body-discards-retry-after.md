# V53: the feeder ignores `Retry-After` if the body of a 429 is oversized or stalls

**Open. Found by** an independent tester (a model), with the real feeder and mocks.

**How it showed.** Such a source got the ordinary backoff of at most 8 s instead of its `Retry-After`. A venue may ban an address that keeps sending requests.

**Cause.** If the body exceeds 8 MiB or `source_timeout_ms` passes, the HTTP client returns an error without the status and headers. `SourceClient::finish_request` then records an ordinary failure.
A fix must return the headers with that error.

**Test.** "known issue V53" of `tests/oracle_feeder.test.js` asserts that the check for one request in two rounds fails. The check holds for a 429 with a complete body.

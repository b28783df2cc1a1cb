# V53: the feeder ignored `Retry-After` if the body of a 429 was oversized or stalled

**Found by** an independent tester (a model), with the real feeder and mocks.

**How it showed.** Such a source got the ordinary backoff of at most 8 s instead of its `Retry-After`. A venue may ban an address that keeps sending requests.

**Cause.** If the body exceeded 8 MiB or `source_timeout_ms` passed, the HTTP client returned an error without the status and headers.

**Fix.** `HttpClient` returns a reply with a status of 400 or more even if it cannot read the body, which is then empty. Every caller already treats such a status as a failure.

**Test.** "V53" of `tests/oracle_feeder.test.js`.

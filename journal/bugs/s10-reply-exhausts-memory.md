# S10: one HTTP reply takes gigabytes

**Found by** an independent tester (a model), on real processes. A faulty validator answered with status 500 and a JSON array of 120 MiB. Each peer, observer and relay that asked it grew by gigabytes.

**Cause.** The client accepted 256 MiB for any request, and the cause of an error was read by parsing its whole body. Parsed JSON takes up to 24 times its text.

**Fix.** `HttpClient` accepts 1 MiB unless its caller states more, and drops an error's body past 64 KiB whatever the caller states. `ApiClient` sets the limit of each request, as `docs/http-api.md` lists,
and compares a reply's item count with the request before it decodes. A batch's record count is checked before its records are decoded.

The protocol does not bound one result, so a reply past 16 MiB is refused at its header. The client then reads the results without outputs, and allows what the large one's header states. An observer verifies that header first.

**What remains.** No header states the bytes of a block's records, so each batch may have 512 KiB. Under load, a faulty upstream can therefore make an observer read up to about 260 MiB of blocks, and decode them once.
Validators and relays never request blocks over HTTP.

**Tests.** `HttpClientTest.ABodyIsBoundedByDefaultAndThatOfAnErrorAlways` and `ApiClientTest`, which also passes a result of 17 MB and a block of full batches.

**Cost.** Two more requests for a result of over 75,000 outputs. An EVM node's reply may have 32 MiB, in place of 256.

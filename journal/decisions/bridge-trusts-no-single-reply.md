# The bridge trusts no single reply

## Problem

The bridge was right against one node that never lags. An independent tester (a model) put a proxy with a provider's behaviour in front of it, and found B17 and B20 to B40: a wrong credit, four ways to
get a forged checkpoint paid, and false locks. The options below were weighed on paper, and only the chosen ones were built.

## Which chain a log is of

| Option | Requests | Verdict |
|---|---|---|
| Compare the log's block hash with the block of that number | 1 per page | Rejected. The stalled backend answers that request too |
| Ask again until several replies agree | 3 or more per page | Rejected. A balancer may keep a client on one backend |
| Follow parent hashes through every block | 2.6 million per year of Ethereum | Rejected. At 10 requests a second the first scan is blind for days |
| **Follow parent hashes from the head or the final block, or else from 64 blocks above the log** | At most 64 per page, and none while each head is seen | Chosen |

One reply is of one backend's chain, so only its last log needs the check. A backend that has a block 64 above the log is either on the chain at the log, or on a fork of more than 64 blocks. That is the one assumption beyond finality.
Omitted logs are still found by the contract's counters, which are now read by block hash. Final logs enter the stored history only after such a check, so the old fallback of reading everything again, which a pruning node cannot serve, is gone.

## When a deficit is evidence

A head's age cannot decide it: any threshold is too long for a chain with fast finality (B29) and too short for a slow node (B22). The bridge instead remembers the chain's inflow by time, and compares the contract at a head with the inflow of that head's time.
That is exact at any lag, given a clock that is at most 2 s slow. Comparing ids was rejected, because a thief picks a high id and looks like lag forever.

## A lock's nonce and fees

| Option | Verdict |
|---|---|
| A second EVM key for locks | Rejected. It starts unfunded at every upgraded firm and is used once in years, so nobody notices. `contract submit` would still share it |
| The next pending nonce | Rejected. The lock waits behind the stuck transaction |
| **The same key, with fees that ordinary transactions never reach, and a reserve of gas** | Chosen. The pool's replacement rule gives the lock the first unused nonce, whichever process sends it |

A maximum fee is only a ceiling, so offering 550 gwei at a base fee of 10 costs nothing. It is lowered to what the balance and geth's cap of 1 ETH admit.

## What went wrong

The first random test failed in most runs on a loaded host. The chain made 8 blocks a second, a third of the requests for a new header reached a backend that lacked it, and each failure moved on to a newer head. So the reader never finished one.
A request is now tried four times, and the reader keeps its head while a failed attempt has made progress. That still fetched every header, and behind a proxy that took most of a second per request, a payment went unseen for two minutes.
So headers are now followed only to a block with a log, and from the head to the final block if those are within 64. A state takes at most about 200 requests, however fast the chain is, and 5 plus that distance if there are no logs.
The test's wait also no longer mines 8 blocks a second, which made its result depend on the host's speed. `ContractReaderTest.BlocksWithoutLogsTakeNoRequestEach` counts the requests instead.

The first version wrote the history on the reader's thread, and spaced the writes by twenty times their duration. On a loaded host the file fell more than 200 blocks behind, and a test's restart met pruned logs.
A disk that hangs would also have stopped the reader. Another thread now writes it, at an interval that depends on its size.

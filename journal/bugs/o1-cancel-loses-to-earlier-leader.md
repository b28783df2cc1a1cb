# O1: a pre-confirmed cancel lost to an order sent after the pre-confirmation

## Found by

An independent tester (a model).

## How it showed

With one link between validators cut, 15 of 100 cancels lost on an idle chain.

## Cause

The next five leaders promise at once. A later one answered while an earlier one, which lacked the cancel, still took orders.

## First fix, replaced: the leader holds its reply

It waited for the earlier leader's expected cutoff, but only below about 600 requests a second. Holding all replies failed 13 simulator tests,
and releasing them gradually still failed 7 of 16 runs of two of those. Holding even 4 under pressure kept clients on the light path too long
in 8 of 16 runs, against 0. A late leader also took orders past its expected cutoff.

## Fix: the client holds it

A reply has two jobs. It shows that the order has arrived, which stops hedging and failover, and it gives priority. Only the second has to wait.

- Every reply leaves at once. A validator also sends `OpenRound`, the first round that may still take orders. It advances on a proposal, a certificate
  or a `CutoffNotice`, never on a timer.
- Both SDKs count a later round's promise as an answer. They report it when its sender opens that round, or with the order's outcome.
- An ingress passes a light client a second promise, if the first one's round is not open and the second is earlier.
- A cutoff is final. A leader whose parent was 35 ms late had promised again. With a round trip of 80 ms or more to a quorum, it waits for its parent's certificate.

Without `CutoffNotice`, the next round opened only with the proposal. `DeadLeadersTest` then failed, with a longest wait of 10 link delays where it allows under 6.

The tester's script, with a cancel per millisecond of background load, in one run of 60 cancels each:

| Path | First fix | This one |
|---|---|---|
| Direct | 2 lost | 0 |
| Light | 1 lost | 0 |

## The remainder: a rolling install

An independent tester (a model) lost 17 of 222 cancels while two of four validators ran release 0.4.0, which names no open round. The SDKs take another validator's
word for such a sender. A light client whose validator runs 0.4.0 has none, and keeps the bug until that validator is upgraded (`HeldPromises.KnownIssueO1*`).
Holding its promises until the outcome would leave it without pre-confirmations, and was not built.
Two runs of the tester's script then lost 8 and 10 cancels. In the second, one was a direct client's, within one block. That may be a tie of ranks, and was not traced.

Closed with protocol version 4, which speaks to no earlier release. Every validator names its open round, so both SDKs now hold a promise until its own sender has opened that round, or until the outcome.
The rule that let another validator's word stand in is deleted: with it, a sender that named no round had its promises reported at once. The expected failure became
`HeldPromises.APromiseWaitsForItsOutcomeIfNoValidatorNamesARound`, with the same set-up and assertion.

## Tests

`PriorityTest.HoldsUnderLoadWhileOneLeaderLacksTheOrders`, `EarlyPromiseTest.*`, `OpenRoundTest.*` and `sdk-held-promises.test.js`.

## Cost

Per round, one packet to each peer and a few of 13 bytes to each active client. A client verifies a second signature when the later leader answers first.
While the open round's leader is slow or unreachable, a pre-confirmation waits for its cutoff or the end of its round. Under pressure an ingress asks the third
leader, so a light client's pre-confirmation often comes only with its outcome. A faulty ingress can cause that too, and is not left for it.
After an unexpected stall, the waiting orders can execute one block later.

Pre-confirmation p50 / p99 in ms, with four validators at 2,000 orders/s, in one run each on a busy machine. Clients have no delay to any validator.

| Delay between validators | First fix | This one |
|---|---|---|
| None | 13 / 70 | 14 / 67 |
| 20 ms | 11 / 47 | 19 / 74 |
| 35 ms | 6 / 35 | 20 / 127 |
| 80 ms | 3 / 22 | 105 / 250 |

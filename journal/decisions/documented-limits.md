# Limits that were faults

Each limit and warning in the docs was read again with one question: would a trader or an operator call it a wrong result, a loss or a leak?
[Block ages](block-age.md) have their own entry.

## Public counts of refused orders

Removing only the refusals would not do: promised minus admitted, and the orders that a leader carried, give the same number. Rounding fails too,
because a flood crosses any step. So every count of traders' traffic moved to the operator listener. Blocks publish how many orders were admitted, so
the leak test compares an account at its quota with a rich one that sends as many expired orders.

## The gateway's data directory

| Journal key | Why not, or why |
|---|---|
| Derived from the signing key | A trade-only key expires, and its successor would need every file rewritten |
| Derived from the viewer key | A gateway need not have it, and a viewer key must not see unfilled orders |
| Random, stored under a key derived from the signing key | Chosen. A new signing key rewrites one small file, and needs the old key once |

The records of one flush are encrypted together, so a burst pays for one nonce. The compaction at each start converts an old directory. It had left
the temporary file of an interrupted compaction behind, which would have kept plaintext for ever.

Reading the directory allowed trading because it held the API secret. Deriving that secret from the key would hide it, but bots read
`credentials.toml`, and existing secrets must stay valid. An encrypted copy would make deleting the file look like a revocation without being one.
The file therefore moved beside the key file, which needs the same protection, and a symbolic link keeps its path.

## Deposits that were accepted and forgotten

The docs told feeds to send deposits again after a restart. But `queued_count` was 0 both for a credited and for a forgotten deposit, and a rotation
of the consensus key emptied the queue with no restart at all. Each request now rewrites one encrypted file before its reply. A journal of
changes would write less, but the queue is nearly empty outside a halt, and credited entries need no write because the first poll discards them.

## An observer that overstates its outputs

A statement sizes its tag prefixes by the observer's unproven count. The docs said that the client notices a false count after sending the prefixes. It need
not notice at all: 40-bit prefixes return one output each, the account's own, which is the quarter of four that the check required. The observer
then knows the reader's stealth addresses.

A cumulative count in the result header would prove the number, but not for epochs of protocol version 1. The client now first asks for random
buckets, whose outputs it verifies. Asking for 64 outputs would cost four times the 16 of an idle epoch's scan, so it asks for 8, and for 64 only if fewer than
a third arrive. By the Poisson distribution, an honest epoch needs the second round once in 70 times at most.

## The quorum alert

`TuvaloQuorumAtRisk` counted validators. With unequal stakes a third of stake can be under a quarter of them, so the chain could halt first.

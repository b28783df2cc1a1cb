# Reused deposit ids and wrong attestations

## Problem

The state kept credited ids as ranges, without contents. A feed that sent a credited id with another account or amount got
status 200, and the deposit was dropped without a log line. Refusing every credited id is no fix, because feeds must resend
after a restart. A wrong attestation could be removed from the queue only by a restart, and even then it stayed on the chain, where
a later mistake of another operator could complete its quorum.

## Remembering contents

| Option | Snapshot bytes per deposit | Result |
|---|---|---|
| The whole deposit | 33 | 330 MB after ten million deposits |
| Only the newest ids | bounded | Misses the likeliest fault, a feed whose counter restarts at 0 |
| In the attester's memory | 0 | Lost by the restart that causes the resending |
| **A 32-bit checksum, in pages of 256 ids** | 5 | Chosen |

The checksum guards against an operator's own mistakes, not against an attacker, so 32 bits suffice. Ids that version 1
credited have none, and recording them during replay would make snapshots depend on where a validator started. They are accepted,
logged and listed as `unverified_ids`.

## Retracting

A validator now has one attestation per id, and a new one replaces it. A retraction is an attestation of the id alone, so it
shares the sealed and padded record, and the public cannot tell it from a deposit.

Attestations have no sequence number. A faulty validator can therefore replay another's wrong attestation while that epoch's key is in
use. It counts only if a quorum made the same mistake, which would have been credited anyway had they made it at the same time.

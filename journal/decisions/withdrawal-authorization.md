# Withdrawal authorizations without another round of signatures

## Problem

A withdrawal must yield something that a quorum signed, that can be checked offline and used once. It is money that has
already left the account, so the proof must stay obtainable after any crash, and for ever.

## Options

None was measured; the choice was about what can be lost.

1. **Validators sign each authorization.** It needs its own gathering, retransmission, storage and backfill, and 21
   signatures made and 441 checked per withdrawal. Signatures not gathered before the signers leave are gone.
2. **A leaf in the account update tree.** No new signatures, and padded already. But updates are pruned, so a trader who
   loses the path loses the money.
3. **Disclose the withdrawal's stealth note.** Kept for ever, but a contract would have to run the note cipher, and
   operators have no stealth keys.
4. **List its hash in the public result.** Result certificates already carry a quorum, and every observer keeps them.

## Decision

The fourth. Two details follow from privacy. The id is a PRF of the epoch secret, so the hash cannot be opened by guessing
amounts and addresses; the id and destination are also in the note, so the viewer key recovers a lost authorization. And
hashes are published only every 40th block, sorted, because a hash in the block itself would show that one of its
envelopes was a withdrawal. That costs up to 2 s.

## A wrong assumption

The first proof held the certificate of the publishing height and nothing else. But a node serves a height once a third
of stake has signed it, and nothing guarantees that it ever stores a quorum for that very height, for instance across a
halt. The withdrawal would have been unprovable. This was found by reading, not by a failure. A proof can now carry the
headers from the publishing height to any later quorum certificate, including those that blocks record.

## Cost

A proof from the genesis grows by one epoch proof per epoch, several KB each at 21 validators. A verifier that keeps the
latest validator set skips them.

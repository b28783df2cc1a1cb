# The bridge contract

## Problem

Nobody can put money in, and a withdrawal ends in a proof file that nothing redeems. A contract cannot be changed later, so it must
depend on as little of the chain's formats as possible, and it must survive the theft of the keys that sit on 21 servers.

## What the contract verifies

| Option | Result |
|---|---|
| The result certificate, with `withdrawal_hashes` inside the public result | Rejected. The contract would parse a header and a public result that every protocol version changes, and follow an epoch an hour |
| ECDSA signatures by a third key per validator, as Hyperliquid's bridge has | Rejected on paper. One more key to register, rotate and prove. V45 has just removed one, which had caused 17 bugs |
| **A statement of its own, signed by the existing BIP-340 keys** | Chosen. 257,000 gas for a checkpoint with 15 of 21 signatures and the set as calldata, once per batch |

BIP-340 is verified through `ecrecover`, which computes a sum of two scalar multiples and returns its address. The nonce point's y comes from one
`modexp`, so a relayer passes plain 64-byte signatures.

The leaf and the tree are the chain's existing hashes, little-endian integers included. Keccak would be cheaper per level than the SHA-256 precompile,
but the C++ side would need a new hash library and a second Merkle tree. With SHA-256 a withdrawal costs 86,800 gas at depth 24, within the
target of 100,000. A multi-proof would save most of the 24 levels for adjacent leaves. It was not needed for the target, and a plain path lets
a trader redeem alone.

## Paying once

A bitmap by leaf index would save about 20,000 gas a withdrawal. It was rejected: a forged checkpoint that passes its dispute period could mark the
indexes of honest withdrawals as paid, for good. The record is kept by leaf hash. It holds an amount and not a flag, because a withdrawal above
the hourly limit could otherwise never be paid.

## Stolen consensus keys

The first design had one delay: a new set took over after the dispute period. That made the limits worthless. A thief who is not
locked out within 15 minutes installs a set with the thief's own operator keys, and raises the limits with them. So there are two sets. The signing set
changes at once, which also means that old consensus keys need not be kept. The governing set trails by days.

Cancelling single checkpoints was considered, and needs a list of what is pending. The tree is cumulative, so one generation counter
cancels everything, and honest validators lose nothing but a dispute period by signing the root again.

An expiry of the contract's trust in a set was dropped. It would lock the funds in every long halt, and a departed quorum could renew it. The chain
is to release a bond only after it has seen `SetActivated` for a set without that validator, which is exact.

## Account ids

The contract takes the bech32m text, so a person who calls it from a block explorer is protected too. Searching the alphabet for each character
made a deposit cost 161,676 gas, and two lookup tables 84,629.

## Not built yet

The chain's cumulative tree, the `tuvalo bridge` process and the page. [protocol-version-4-formats.md](protocol-version-4-formats.md) has their formats.

# One identity per validator

## Problem

A validator had a consensus key and a TLS key, both in the chain's state, each rotated by its own procedure. The TLS key took effect at an epoch boundary that its
operator could not predict, so peers came to accept requested keys, then retired keys together with a proof of the consensus key. Seventeen bugs came from that, the last being V45.

## Options

| Option | For | Against |
|---|---|---|
| Refuse retired keys, and require a proof of possession | Small | The eighteenth case. It keeps the procedure |
| The consensus key as the TLS key | No expiry | It is a BIP-340 key, for which TLS has no signature scheme |
| The consensus key signs each connection's channel binding | No clock at all | Every anonymous trader makes the consensus key sign, and each client needs a state between the handshake and the first trusted frame |
| **The consensus key signs a generated TLS key, with an expiry** | The check is part of the handshake. The server signs once an hour | Clocks |

Only the last was built. It deleted `PeerPolicy`, `KeyProof`, the mesh's unproven connections, its filter of private messages, the retained TLS keys and `--tls-key`.

## Format

The endorsement is hexadecimal text in the certificate's subject alternative name. A private X.509 extension would need an OID, and Node.js cannot read one without an ASN.1 parser.
The digest has its own tag, and covers the chain id, the TLS key and the expiry. A node signs with every consensus key that it has, so in a rotation nobody needs to know which is in force, and no connection closes.

## Clocks

Comparing the expiry with the wall clock would cut off a validator whose clock is wrong by more than the lifetime, which 0.5.0 tolerated. A lifetime in epochs needs no clock,
but locks out every validator that returns after a long downtime, even with a right clock. So both are used, in the direction that accepts more:

- The issuer counts 7 days from the **later** of its clock and the time in its newest epoch proof.
- A checker compares with the **earlier** of the two.

Two nodes that know the same epoch therefore connect with any clocks, and so does a trader. `Epochs/WrongClock` runs errors of 8 days and 55 years in both directions.
The cost: a client that knows no recent epoch accepts an expired certificate. Such a client also trusts retired consensus keys. An open connection is not checked again.

## Peers that know only retired keys

The first design missed this. In 0.5.0 a consensus rotation did not affect connections. Now a validator that slept through the rotations of all running peers can authenticate none of them, and the chain
halts if its vote is needed. Keeping retired keys to sign with is unsafe, because their signatures are evidence.

Epoch proofs verify themselves, so that validator reads them from the public HTTP address of each peer whose certificate it refused. The same path helps one whose clock and epoch are both old. Polling every
peer in any halt was rejected: it would pass epoch proofs between the branches of a fork before they are compared (D10).

## Verifiers

A verifier has no chain to learn a rotation from, so listing the consensus key would bring back V13. A verifier that learns the new key in memory forgets it at its restart. Instead the validator keeps one
TLS key for verifiers in its data directory, with the signatures of its latest 8 consensus keys. They have a scope of their own and no expiry, since they only buy a verifier's processor time.
If the key directory has a `tls.key`, that is the key, so a verifier's configuration of 0.5.0 works unchanged. A verifier's own key is still a pinned `tls.key`.

## The field stays in the encoding

`EpochInfo` encodes its validators before its version, so a decoder cannot know whether the field is there. A marker inside the name would give new meaning to bytes that old blocks may hold.
The field is `legacy_tls_key`, and version 4 keeps it zero: 32 bytes per validator in each epoch proof.

## Cost

A trader's handshake adds one BIP-340 verification at the client and nothing at the server. A peer's adds one at each end. The certificate grows by about 230 bytes, and 192 for each further key.

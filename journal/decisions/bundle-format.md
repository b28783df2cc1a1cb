# Bundles: padded at rest, unpadded between validators

## Problem

Release 0.5.0 spends a signature, an envelope, a promise leaf and a table entry on every order, although makers send 2 to 20 at once. A
validator used 26 µs and received 310 bytes per order. A bundle shares all of that, but its size must not show in anything public: a
batch that is 96 bytes shorter says that two orders have one trader.

## What a batch is

| Option | Result |
|---|---|
| Variable-size entries, and a second, padded form for the public, with its own hash in the header ([the paper design](protocol-version-4-formats.md)) | Two forms to hash, store and serve. A validator needs the epoch key to publish, and deletes that key later. Storage, catch-up, observers, ranks, verdicts and the audit all change. Not built |
| Padded entries everywhere | Nothing downstream changes, and links gain nothing |
| **Padded entries, whose padding comes from a seed that only validators exchange** | One form is hashed, stored and published, with the sizes of version 3. Only `BatchMessage` leaves the padding out, and its decoder restores it without any key |

The padding is an AES-CTR keystream, as the ciphertext beside it is, so the public cannot tell them apart. The receiver trusts neither the seed nor
the slot counts: it expands them and compares the header's hash, as for any batch. The opener finds the bundles from the decrypted slot counts alone.

The cost is that disks gain nothing: 160 bytes per order, and 224 where witnesses are kept. A batch that is fetched, and not pushed, comes padded.

Bytes per order, counted from the encodings:

| | Version 3 | Alone | In a bundle of 8 |
|---|---|---|---|
| Client to ingress | 432 | 388 | 188 |
| Client to each leader | 340 | 332 | 182 |
| Entry, to every validator | 160 | 146 | 46 |
| Witness, to guards and checkers | 192 | 193 | 136 |

## What a slot holds

| Option | Result |
|---|---|
| A hand-packed layout for each kind of action, with 48-bit prices | Thirteen layouts in each SDK, and another for each new field |
| **The codec's encoding without its zero bytes, with one mask byte for each eight** | One function of 25 lines in each direction. A limit order with an 8-byte id and 5-byte price and size takes 31 bytes, and a typical stop fits too. A new field costs nothing while it is zero |

An action with larger values takes a second slot, with a second proof. The public sees two orders.

## What stayed per order

An action's stream sequence is the bundle's first plus its index, and its id is its slot's commitment. So outcomes, ranks and verdicts kept their
meaning, and the port could land before execution knew of bundles. A wrong first idea was to derive the later commitments from the first. Commitments are
public, so anyone could have grouped them. They derive from a digest that is never published, and the signature covers the first.

A verdict names only the slots that fail, and execution drops the whole bundle. Naming all of them would show the bundle's extent.

## Admission

A bundle is admitted whole, so the limits needed a rule for one that does not fit.

| Rule | Result |
|---|---|
| The whole bundle must fit | A liquidated trader's 50 cancels are refused for ever, since the floor's burst is 20 |
| The first order must fit, and the rest is a debt | Usage decays exponentially, so a debt is repaid faster than it was allowed. An account with 10 USD got 518 orders/s in bundles of 128 against 401 alone. By calculation one with 1 USD gets three times its quota |
| **Half of the bundle must fit the quota. The floor, a token bucket, may go into debt** | Usage swings evenly about the quota, and the rate is never higher than for single orders |

An account with neither quota nor floor draws on the allowance that all unfunded accounts share. There a bundle may cost half of the burst, which is
14 orders with 21 validators, so that it cannot use up the registrations' part.

## What the public could have learned

`tuvalo_peer_sent_bytes_total` and `tuvalo_peer_received_bytes_total` were public, and now follow from the sizes of bundles. They moved to the operator
listener, because an operator needs the true values and a padded count would be useless for sizing links.
`LinkageTest.PaddingHidesBundlesAndTheKindsOfTheirActions` trains on the published bytes, and detects zeros in place of the padding.

## Gain

By itself, on 21 hosts at 150,000 orders/s ([the runs](where-the-time-goes.md#with-bundles)): one build with and without `--max-bundle-size 1` received 163 against 298 bytes per order from peers, and had
a first promise of 4.7-7.0 / 29-67 ms against 9.9 / 91 (one run). [The figures on one machine](../../docs/performance.md#one-machine) are of `ffab15be`, with all of this version's changes. That machine
gave release 0.5.0 a quarter of the 272,000 orders/s that another had, so it says nothing of the targets. Its 21 validators made 10-13 blocks/s, and the cause was not profiled.

## What the port broke

- The audit counted a registration's three slots as three unknown orders. It then called every wrong result "cannot be verified", which passes without `--strict`. The planted violations
  matched that text too. They now require "violated".
- The leak test searched account updates for fixed-width integers, which they no longer hold. Its control found that.
- The fuzzer's mutator left a null batch in `BatchMessage`, and signed for version 2 what a bundle cannot encode.

# Writing the TypeScript SDK from the documents

The second SDK was written from `docs/` as a test of them. The C++ was opened only where a document had nothing to say.

## What was enough

`protocol.md` and `cryptography.md` were right in every byte that the trading path uses. The first run against a devnet
logged in, sealed, proved and verified 10,300 orders with no correction, and both vector files passed at the first
attempt. So did drops, epoch changes and trade-only keys.

## Gaps

| Gap | How it showed | Now |
|---|---|---|
| The 96 bytes of a note had no layout, and the second mask over its first 32 bytes was not mentioned | The vectors' notes are counting bytes, so they passed without it | `statement-protocol.md`, from `src/chain/protocol/note.cpp` |
| The observer's replies were defined by a pointer to a C++ header: no layouts, no leaf tag for outputs, no bit order for prefixes, no scan procedure | A statement could not be written at all | `statement-protocol.md`, from `src/chain/api` and `src/trader/statement` |
| Key files had no format | A devnet's traders have no phrase, so the SDK could not act for one | `cryptography.md` |
| The expiry formula lacked the term for late results, which the C++ SDK had gained meanwhile | Comparing with `head_tracker.cpp` afterwards | `protocol.md`, and both SDKs |
| "Ignore" a message of an unproven epoch loses a maker fill until the account's next update | Reasoning about the table of gaps | The client also sends `UpdatesRequest` |
| Nothing said that updates are pruned, so "ask another validator" had no end | The C++ listener has a cause for it | `protocol.md`; this SDK closes with that reason |
| "The current epoch" for a possession proof is ambiguous around an epoch change | Choosing a key | The epoch that the action is sealed to |
| A result of any past epoch was valid at any height, so a third of a long-gone validator set could forge outcomes | Writing the certificate check. The C++ verifier had no bound either | `protocol.md` bounds an epoch's heights by the proof two epochs later |

The last rule uses the proof of e + 2 because that of e + 1 is signed before epoch e ends, and no proof names the boundary
block. It therefore leaves a validator set trusted for up to two epochs after its own.

## Decisions

**One schema gives the codec and the types.** Messages are declared with combinators, and TypeScript infers their types, so
the schema files read like the document. Hashes are taken over the received bytes while decoding. Encoding again would
cost a second pass, and would fail on a validator's name that is not UTF-8.

**Timeouts count timer ticks.** Node runs timers before it reads sockets, so after a long synchronous call a wall-clock
timeout fires with the reply already in the buffer. The probe and confirmation timeouts count 10 ms ticks, which do not run
while the loop is blocked.

**Actions are signed when they can be sent.** An expiry is 8 blocks, 400 ms, and a burst takes seconds to sign. Signing at
submission would expire most of it. The cost is that a queued order could go out long after it was meant, so the queue has
a timeout, and a final state `not_sent`.

**Forgeries are tested through the transport.** The tests wrap the real TLS transport and alter a real devnet's messages,
and flip a bit in every byte of the recorded pre-confirmation, outcome and drop. A fake validator would have needed a second
implementation of the server.

## Found by reading the code, after the tests passed

- A `resumeAfter` above the chain's height made the client ignore an order's update as old, and later report the order as
  dropped. The client now refuses to use a validator below that height.
- A validator that refused every order, while it answered probes, was never left. It now is, after 500 ms.

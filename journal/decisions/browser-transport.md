# A browser reaches validators over Noise and WebSocket

**Problem.** The TypeScript SDK needed a TLS socket with an exporter value and a self-signed certificate. A browser has neither, so the trading page needed a
gateway on the trader's machine. A relay that ends TLS would read every login and order.

| Option | Result |
|---|---|
| `wss:` to each validator, with a public certificate | A certificate authority becomes a second identity, a script gets no channel binding, and a relay would read everything. Not built |
| A TLS 1.3 client in TypeScript, over WebSocket | No change on validators, but our own record layer and X.509 parser in the code that holds keys. Not built |
| Noise NK | Saves no round trip here, because the login must follow the handshake. It needs the server's key in advance, and that key changes hourly and is not on the chain. Not built |
| Noise NX, with the certificate's key and endorsement as the payload | Chosen. About 100 lines on each side, on libsodium and noble |

**One port, one identity.** The client port chooses by the first byte: `G` or a TLS record. A second port would have needed a new address on the chain, a configuration key and
limits of its own. `NoiseSession` and `TlsSession` implement one interface, so framing, queues, eviction and the handshake queue are shared, and ingress changed by one option. The TLS key
signs a separate Noise key, as in libp2p, instead of being converted to X25519. The endorsement check is therefore the same function for both transports.

Beast parses the upgrade request. Its WebSocket stream must own its socket, which the event loop does, so the frame parser is ours: 50 lines.

**The relay copies bytes.** It parses nothing after the upgrade, so its memory is 32 KiB a connection, and back pressure is TCP's.
It accepts the client before it dials, for three reasons from RFC 6455 and the browser's API: a browser has one WebSocket to a server in the connecting state at a time, so a dead validator would block the
others; it may delay reconnecting after a failure; and a script can read a close frame's reason but no HTTP status.

The chain lists addresses that validators choose. Passing the client's request on would have let one validator make every relay a proxy into its private network. So the relay sends a fixed request,
and requires the exact reply.

**The SDK.** Two conditional imports, `#platform` and `#transport`, hold all that differs. A polyfill of `Buffer` and Node.js's modules in the page's build would have changed no SDK file,
but every user's bundler would have needed it too. ESLint refuses Node.js's APIs elsewhere.

**A wrong guess.** At first `#platform` also exported the default transport. That made a cycle (codec, hash, platform, transport, codec), which Node.js's order of evaluation
survived and the bundle's did not: the page failed each handshake with an undefined codec. Only the test in a real browser showed it.

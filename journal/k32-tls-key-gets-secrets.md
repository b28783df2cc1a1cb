# K32: `tls.key` alone got epoch secrets (partly open)

## Found by

The project's own documents admitted it.

## How it showed

Peers sent epoch secrets, snapshots and account updates to whoever held a member's TLS key. The operator token travels in plain
HTTP.

## Cause

A peer was identified by its TLS key alone. The HTTP server has no TLS.

## Fix

After the greeting, each end signs the connection's channel binding with its consensus keys. From protocol version 3, private
messages go only to a connection whose signature matches the member's consensus key. Release 0.4.0 ignores the frame.

Open: the operator listener accepts its token in plain HTTP on any address. Refusing all but loopback would break the documented
use on a private network, and TLS there needs certificates in the server, the feeder and every watcher. That was not built.

## Tests

`Epochs.ATlsKeyAloneGetsNoSecretOrSnapshot` in the simulator. "known issue K32" in `tests/key_rotation.test.js` is expected to
fail.

## Cost

One signature per connection and key, and one check. A validator that has lost its consensus key gets no state until its new key
is in force.

# K32: `tls.key` alone got epoch secrets, and the operator token travelled in clear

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

The validator refuses an operator address outside loopback, and the feeder a plain HTTP URL outside it, unless `is_operator_network_encrypted`
declares a VPN. Refusing the request instead would come after the token had crossed. A devnet on several hosts sets that key, for its test tokens.

## Tests

`Epochs.ATlsKeyAloneGetsNoSecretOrSnapshot` in the simulator. `ConfigFileTest.TheOperatorListenerLeavesLoopbackOnlyForAnEncryptedNetwork`, and
"K32: the feeder refuses to send its token over a network in plain HTTP" in `tests/command-files.test.js`, which fails on 0.4.0.

## Cost

One signature per connection and key, and one check. A validator that has lost its consensus key gets no state until its new key
is in force.
A firm that reaches the listener from another host must add a tunnel or that key before it upgrades.

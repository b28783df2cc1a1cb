# C40: a large account's read never ended on a slow link

**Found by** an independent tester (a model).

**How it showed.** With 21 distant validators, 9,000 open orders and 2 Mbit/s, `order list` and `order cancel ID` still ran after 60 s.

**Cause.** A regression of [K13](k13-unproven-reads.md). Each round fetches the account from 8 or more validators, and arriving replies prolonged the read
without a bound.

**Fix.** A read ends after 300 s, and a command's after `--timeout`, with an error.

**Left open at first.** The read fails. Validators would have to serve a digest at a requested height, so that only one copy is sent. That needs a new
message, and was not attempted.

**Test.** `SlowLinkTest.AReadEndsAlthoughRepliesThatNeverAgreeKeepArriving`, which was not run without the fix.
`FaultyValidatorTest.KnownIssueC40AReadTransfersSeveralCopies` was expected to fail. The tester's script was not run again.

**Cost.** A command that needs longer than `--timeout` for its read must be given a higher one.

## Second attempt

**Fix.** The rounds carry digests. A validator holds each snapshot whose digest it has sent, and the client fetches one copy once a digest is confirmed.
Short snapshots are sent at once. Validators announce the messages with their `VersionRange`, and those of release 0.4.0 vote with copies.

| Not built | Why |
|---|---|
| One copy first, and then digests at its height | Validators would need every account's state at past heights |
| Reads at a future height | Each wrong guess of that height costs a copy |

**Tests.** `FaultyValidatorTest.ALargeAccountIsTransferredOnce`, which replaces the expected failure, the two that follow it, `IngressTest.GivesAHeldSnapshot...`, and "C40" in `sdk-reads.test.js`.

The tester's script passes: each command takes about 4 s and downloads 0.5 MB.

**Cost.** A round trip more for a snapshot of over 512 bytes, one frame per connection, and up to 64 MiB of encoded snapshots on a validator.

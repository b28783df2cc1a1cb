# Our use of libraries and system calls, against their contracts

A reading of `src/net`, `src/crypto`, `src/storage`, `src/launch/text_file.cpp` and `src/observer/tag_index.cpp`, call by
call, against the contracts as I know them; I did not reopen the manuals. None of these faults had shown in a run.

## Mismatches, all fixed

| Where | Contract | What could happen | Test |
|---|---|---|---|
| TLS | RFC 8446, 5.5: about 2^24.5 full records per AES-GCM key. OpenSSL 3.0 updates a key only on `SSL_key_update` | A peer link of 3 MB/s passes that volume in under two days, and kept its key for ever. Now updated every 65,536 records | `UpdatesKeyAtRecordLimit` |
| TLS | `SSL_get_error`: after a fatal error, no more I/O and no `SSL_shutdown` | Frames that arrived before a bad record are still delivered, and their handler could send or close | `WritesNothingAfterFatalError` |
| Secrets | A rename is durable only once the directory is synced | Killed between the two, the next process loads the secret as stored, and a power loss removes it | `LoadedSecretSurvivesPowerLossAfterInterruptedPut`, which fails without the fix |
| Record journal | Reading data does not make it durable | Synced records could outlive the unsynced ones before them | |
| Key files | A new directory is durable only once its parent is synced; `fdopen` can fail | `keygen` into a new directory could lose the keys in a power loss after it had printed them | |

The secrets and the journal had one kind of fault: a kill, a restart that trusts the page cache, then a power loss. The safety
file and the batch log already handled it. Tests that only kill, or only cut power, cannot find it.

I thought that the result store had it too, and added a sync. Its test, `SyncCoversFileThatKilledProcessCreated`, passed
without that sync: a height log starts with its directory marked dirty. I removed the sync and kept the test.

## Checked and correct

- **OpenSSL.** The error queue is cleared before each call whose error is read. One BIO passed twice to `SSL_set_bio` takes
  one reference. The custom BIO sets its retry flag and answers flush. The verify callback replaces chain building only, so
  the handshake still proves the key. An exporter without a context equals one with an empty context in TLS 1.3. GCM sets
  the tag before the final call, and its result is used.
- **libsecp256k1.** The context is randomized before it is shared, and only read afterwards. Every parse of outside bytes
  is checked. The asserted calls fail only for a scalar of zero or a sum at infinity, which needs a hash preimage.
- **Asio.** A socket has at most one wait per direction. Sockets are non-blocking before `read_some`. A failed accept
  waits before it retries. Sends do not raise `SIGPIPE`. Asio's descriptors are not close-on-exec, and the devnet's
  launcher closes them. The descriptor limit is raised at start.
- **RocksDB.** Every status is checked, iterators' too. Progress is written with `sync`, after the outputs that it covers.
- **Files.** `pread` and `pwrite` loop on short counts and `EINTR`. A failed sync is remembered and never retried.
  `sync_file_range` is only a hint. Replacements sync the file, rename, then sync the directory. A validator ignores
  `SIGXFSZ`, so a size limit is an error message.

## Left as it is

- Signing does not verify its own result, as BIP-340 suggests against hardware faults. That would triple its cost.
- The HTTP server does not answer `Expect: 100-continue`, so such a client waits for its own timeout before it sends.
- After a failed `fdatasync`, Linux may keep the unwritten pages in its cache, and a restart without a reboot reads them.
  Checksums find the loss later, and it is repaired from peers.

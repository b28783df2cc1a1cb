# Our use of libraries and system calls, against their documentation

Two readings of `src/base/net`, `src/base/crypto`, `src/chain/storage/posix_file_system.cpp`, `src/chain/launch/text_file.cpp` and
`src/chain/observer/tag_index.cpp`, call by call. The first was from memory. The second opened Debian 12's own copies:

| Subject | Opened |
|---|---|
| OpenSSL 3.0.22 | `SSL_read`, `SSL_write`, `SSL_get_error`, `SSL_key_update`, `SSL_CTX_set_cert_verify_callback`, `SSL_export_keying_material`; the relevant paragraphs of `SSL_set_bio`, `SSL_shutdown`, `SSL_CTX_set_verify`, `SSL_CTX_set_mode`, `EVP_EncryptInit`, `HMAC`, `PKCS5_PBKDF2_HMAC`, `SHA256_Init` |
| libsecp256k1 0.2.0 | The comments in its headers on contexts, randomization, key pairs, `schnorrsig_sign32`, `ecdh` and `ec_pubkey_combine` |
| Asio and Beast 1.81 | The comments in `io_context.hpp`, `basic_stream_socket.hpp`, `basic_resolver.hpp`, `basic_parser.hpp`, `fields.hpp` and `websocket/stream.hpp`; the source of `parser.hpp` and `impl/fields.hpp` |
| RocksDB 7.8.3 | The comments in `options.h`, `db.h` and `iterator.h` on the options and calls that we use |
| Linux man-pages 6.03 | The relevant paragraphs of `rename(2)`, `link(2)`, `fsync(2)`, `sync_file_range(2)`, `write(2)`, `close(2)`, `flock(2)`, `accept(2)`, `tcp(7)` |

## Mismatches that the second reading found

| Source | It says | What could happen | Test |
|---|---|---|---|
| `io_context.hpp`, Beast's `impl/fields.hpp` | A handler's exception leaves `run()`. A field above 64 KiB throws, which no comment mentions | The gateway allows 128 KiB of headers, so one request without credentials ended it. Reproduced with `curl` and a 70 KB cookie. Validators allow 16 KiB, and were safe | `RefusesHeaderFieldAbove64KiBWhenHeaderLimitIsHigher` |
| `HMAC` | It returns NULL on an error | The gateway ignored that, and would have accepted a signature of zeros | `FailedHmacDoesNotAcceptSignatureOfZeros` |
| `rename(2)` | `RENAME_NOREPLACE` needs the file system's support, and fails with `EINVAL` without | No key file could be created on such a file system. `link` is now the fallback | `CreatesOnceOnFileSystemWithoutRenameNoreplace` |
| `SSL_read` | "A read function can also cause write operations" | We dropped such bytes, which would break the connection. I know of no input for which 3.0 writes anything but an alert there | `AnswersRequestedKeyUpdates` covers the likeliest case, and is no proof of the fix |
| RocksDB's `options.h` | With `max_log_file_size` 0, all text goes to one file | `keep_log_file_num` bounded nothing until a restart | `BoundsTextLog` |

## Mismatches that the first reading found

| Where | Contract | What could happen | Test |
|---|---|---|---|
| TLS | A key protects a limited number of records, and OpenSSL updates it on `SSL_key_update` | A peer link kept its key for ever. Now updated every 65,536 records | `UpdatesKeyAtRecordLimit` |
| TLS | `SSL_get_error`: after a fatal error, no more I/O and no `SSL_shutdown` | Frames that arrived before a bad record are still delivered, and their handler could send or close | `WritesNothingAfterFatalError` |
| Secrets | `fsync(2)`: a directory entry needs its own sync | Killed between the two, the next process loads the secret as stored, and a power loss removes it | `LoadedSecretSurvivesPowerLossAfterInterruptedPut`, which fails without the fix |
| Record journal | Reading data does not make it durable | Synced records could outlive the unsynced ones before them | |
| Key files | A new directory is durable only once its parent is synced; `fdopen` can fail | `keygen` into a new directory could lose the keys in a power loss after it had printed them | |

The secrets and the journal had one kind of fault: a kill, a restart that trusts the page cache, then a power loss. The safety
file and the batch log already handled it. Tests that only kill, or only cut power, cannot find it.

I thought that the result store had it too, and added a sync. Its test, `SyncCoversFileThatKilledProcessCreated`, passed
without that sync: a height log starts with its directory marked dirty. I removed the sync and kept the test.

## Checked and correct

- **OpenSSL.** The error queue is cleared before each call whose error is read, and on the same thread. The custom BIO answers
  flush. Clients set `SSL_VERIFY_PEER`, without which the callback's refusal is ignored, and the callback sets the store's error.
  No exporter context equals an empty one in TLS 1.3. Writes are never partial. GCM sets the tag before the final call, and
  in-place encryption is of whole blocks only.
- **libsecp256k1.** The context is randomized once before it is shared, which needs no lock. Key pairs may be copied. The asserted
  calls fail only for a scalar of zero or a sum at infinity, which needs a hash preimage.
- **Asio.** Each socket stays on one thread. `restart()` is called only between runs. A WebSocket writes nothing after it starts
  to close, and keeps reading.
- **RocksDB.** An iterator's status is read before the next `Seek`, which clears it. Progress is written with `sync` after the
  outputs that it covers, and recovery is to a point in time.
- **Files.** `pread` and `pwrite` loop on short counts and `EINTR`. A failed sync is remembered and never retried. `close` is not
  retried, and nothing relies on its result. `sync_file_range` is only a hint. The lock file is open for writing, as NFS requires.
  Replacements sync the file, rename, then sync the directory. A failed `accept` is retried, whatever the error.

## Left as it is

- Signing does not verify its own result and passes no auxiliary randomness. The header allows both. Verifying would triple the
  cost, and the test vectors need deterministic signatures.
- `SHA256_Init` and its family are deprecated, and several times faster than EVP on short inputs.
- `SSL_write` may want to read while a peer's handshake message is half received. We then close that connection.
- Asio's `cancel()` says that it completes a pending name lookup, but as far as I know it cannot interrupt `getaddrinfo`, so
  `HttpClient` may overrun its timeout by the resolver's. Not tested.
- The HTTP server does not answer `Expect: 100-continue`, so such a client waits for its own timeout before it sends.
- After a failed `fdatasync`, Linux may keep the unwritten pages in its cache, and a restart without a reboot reads them.
  Checksums find the loss later, and it is repaired from peers.

# X52: a deposit to a mistyped account id was credited to nobody

**Found by** an independent tester (a model).

**How it showed.** A deposit to an id with one wrong digit was accepted, and held for an account whose key nobody has.

**Cause.** An id was 32 hexadecimal digits, so every such text was valid. The chain cannot refuse an unknown account, because a deposit precedes registration.

**Fix.** Programs print and read ids only as bech32m, `tuvalo1...`. `POST /v1/deposits` and `--account` refuse hexadecimal. Stored files and the wire hold the same 16 bytes as before.

| Form | One wrong character | Why not |
|---|---|---|
| Mixed-case hexadecimal (EIP-55) | Missed about once in 4,000 times, with 12 letters in 32 digits | All-lower-case text has no check, and old ids would still parse |
| Hexadecimal with 4 bytes of a hash, as in key files | Missed once in 2^32 times | No guarantee, and no library for a bridge's page |
| **bech32m (BIP-350)** | Always detected, up to four | |

TypeScript uses `@scure/base`. Debian has no C++ library for it, so `account_id.cpp` has the checksum, and is tested against vectors that `@scure/base` made.

**Tests.** "X52" in `tests/unknown_input.test.js` fails with release 0.5.0. `Vectors.NoAccountIdWithOneWrongCharacterParses` and "X52" in `sdk-vectors.test.js` try every byte at every index.

**Left.** A contract gets 16 bytes, so the page in front of it must call `parseAccountId`. An operator id has the same form as an account id, so the checksum does not catch a deposit with the wrong `target`.
Such a deposit is credited to an operator balance for which its owner has no key file. This part is open: operator ids need a prefix of their own, which changes every command and reply that has one.
"X52: a deposit to an account id with the target operator_balance is refused" in `tests/unknown_input.test.js` is expected to fail.

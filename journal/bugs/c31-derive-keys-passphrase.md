# C31: deriveKeys gave another account than key restore

## Found by

An independent tester (a model).

## How it showed

With the passphrase that `key restore` had taken, `deriveKeys` silently gave an account that no command restores.

## Cause

Its second argument was a BIP-39 passphrase. The command's only encrypts the file.

## Fix

A string there is refused with that explanation. `{ bip39Passphrase }` still reaches accounts that were made with one.

## Test

`sdk/typescript/test/sdk-vectors.test.js`. The tester's case ends with the new error, where it expects an account.

## Cost

A program that passes a passphrase must change that call.

# S5: the operator port buffered bodies without a token

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

64 connections without a token took 1 GiB.

## Cause

The token was checked after the body had been read.

## Fix

The server reads the header first, and the operator listener refuses a body there unless the token is right.

## Tests

`tests/operator_listener.test.js`, which fails on 0.4.0. The tester's script passes: 2 MiB more.

## Cost

None.

# K13: one validator decided a read, and could withhold a fill

## Found by

A model that read the documentation.

## How it showed

A faulty validator could give false balances, positions and orders, and withhold a maker's fill until the account's next
update.

## Cause

A result commits to its block's updates, but to no account state, and nothing marks the absence of an update.

## Fix

Both SDKs accept a read once more than a third of stake has sent the same bytes, height included. Validators serve only
their newest state, so the requests of a round leave together. After a disagreement the client asks more validators,
and delays the requests to those that were behind. It keeps those offsets, and the validators that agreed, for the next
read. The markets' units are confirmed too, since they scale every size ([C39](c39-markets-polling-fills-link.md)). Only they fall back to one validator when too little
stake answers, so that a cancel can still be sent.

Every 2 s the client gathers drop statements for each account, which name its latest update. It asks at the highest height
that any validator has certified, because a faulty one could otherwise show old blocks as new. It also passes over a validator
that closes a gap in short pages. No message changed, so this works against release 0.4.0.

Later updates can now overtake a read. The gateway discards such a load, so it holds updates during the next one. It also keeps running
when its first load is not confirmed; a shared case showed that it exited.

| Not built | Why |
|---|---|
| A state commitment, or reads at a given height | Release 0.4.0 has neither, so the comparison is needed anyway |
| Comparing contents without the height | The gateway and `cancel-all` apply updates above that height, so a false one is a false state |
| Rolling snapshots forward with verified updates | Margins depend on marks, which updates lack |

## Test

`FaultyValidatorTest.*` at 4 and 22 validators, which replaces the expected failure,
`sdk/typescript/test/sdk-faulty-validator.test.js` and `tests/gateway/gateway_confirmation.test.js`.
The TypeScript tests of forged and withheld answers fail with the earlier SDK. Without the hold, the gateway's test took 30 s longer, until the
account happened to pause, and so did not fail.

## Cost

A read is transferred once per validator of a third of stake, and again after a disagreement. The first needs their handshakes.
With two thirds of stake unreachable, an account cannot be read. A light client keeps connections to a third of stake, and
costs each of them a signature every 2 s. The load generator's light clients turn that check off.

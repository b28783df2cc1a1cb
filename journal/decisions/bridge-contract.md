# The bridge contract

## Problem

Nobody can put money in, and a withdrawal ends in a proof file that nothing redeems. A contract cannot be changed later, so it must
depend on as little of the chain's formats as possible, and it must survive the theft of the keys that sit on 21 servers.

## What the contract verifies

| Option | Result |
|---|---|
| The result certificate, with `withdrawal_hashes` inside the public result | Rejected. The contract would parse a header and a public result that every protocol version changes, and follow an epoch an hour |
| ECDSA signatures by a third key per validator, as Hyperliquid's bridge has | Rejected on paper. One more key to register, rotate and prove. V45 has just removed one, which had caused 17 bugs |
| **A statement of its own, signed by the existing BIP-340 keys** | Chosen. 257,000 gas for a checkpoint with 15 of 21 signatures and the set as calldata, once per batch |

BIP-340 is verified through `ecrecover`, which computes a sum of two scalar multiples and returns its address. The nonce point's y comes from one
`modexp`, so a relayer passes plain 64-byte signatures.

The leaf and the tree are the chain's existing hashes, little-endian integers included. Keccak would be cheaper per level than the SHA-256 precompile,
but the C++ side would need a new hash library and a second Merkle tree. With SHA-256 a withdrawal costs 86,800 gas at depth 24, within the
target of 100,000. A multi-proof would save most of the 24 levels for adjacent leaves. It was not needed for the target, and a plain path lets
a trader redeem alone.

## Paying once

A bitmap by leaf index would save about 20,000 gas a withdrawal. It was rejected: a forged checkpoint that passes its dispute period could mark the
indexes of honest withdrawals as paid, for good. The record is kept by leaf hash. It holds an amount and not a flag, because a withdrawal above
the hourly limit could otherwise never be paid.

## Stolen consensus keys

The first design had one delay: a new set took over after the dispute period. That made the limits worthless. A thief who is not
locked out within 15 minutes installs a set with the thief's own operator keys, and raises the limits with them. So there are two sets. The signing set
changes at once, which also means that old consensus keys need not be kept. The governing set trails by days.

Cancelling single checkpoints was considered, and needs a list of what is pending. The tree is cumulative, so one generation counter
cancels everything, and honest validators lose nothing but a dispute period by signing the root again.

An expiry of the contract's trust in a set was dropped. It would lock the funds in every long halt, and a departed quorum could renew it. The chain
is to release a bond only after it has seen `SetActivated` for a set without that validator, which is exact.

## Account ids

The contract takes the bech32m text, so a person who calls it from a block explorer is protected too. Searching the alphabet for each character
made a deposit cost 161,676 gas, and two lookup tables 84,629.

## Review

An independent reviewer (a model) read every line, and tested the contract on anvil. This is not a third party's audit. Each fix has a test in
`tests/bridge/bridge_contract.test.js` that failed before it.

| Finding | How it showed | Fix |
|---|---|---|
| **A forged handover disabled the lock.** Only the governing and the newest signing set could lock | For `handoverSeconds` after an honest handover, a thief's handover made the running validators' lock revert with `UnknownValidatorSet`. Only the older set could still lock, whose members or consensus keys may be retired | Every set after the governing one can lock. The contract stores each set's latest epoch per generation |
| **A token that returns false from a successful `transfer` could be drained.** The failure did not revert, and nothing was recorded | One withdrawal of 900 USD, listed 50 times in a batch, paid 45,000 USD past an hourly limit of 1,000. It needs such a token, which the constructor cannot detect | The contract's balance decides whether a transfer happened. That costs about 2,500 gas a withdrawal |
| A withdrawal to the contract itself counted as paid, and used the limits | 900 USD recorded, and no token moved | The same |
| A recovery that was signed and withheld never expired | After a handover and its activation, it reinstalled the retired consensus keys. Operator keys outlive sets, and the generation had not changed | The statement has an expiry time. Binding it to the governing epoch was rejected: any activation would void an offline signing round |
| A recovery that lowered the limits stopped withdrawals | 90,000 USD of usage under a new hourly limit of 100 takes 900 hours to refill | Usage is capped at the new capacity |

The docs omitted that the contract must be funded with the genesis stake and insurance fund, and that a lock can be permanent. They said that withdrawals
under a checkpoint stay payable when the chain never resumes, which a lock makes false.

Ten faults were planted, and the tests detected two. The other eight were: no reentrancy guard on payments, none on deposits, activation of an older set, a handover
while locked, no lock by the signing set, a recovery that ignores its limits, usage not settled before a limit changes, and no check of the token's decimals.
Each now has a test. The harness also timed out in two runs on a busy machine, waiting for a receipt. The likely cause is that viem's `waitForTransactionReceipt`
checks again only at a new block, so the harness now polls by hash. It also took a reverted deployment for a success.

What held: the 15 BIP-340 vectors with 32-byte messages; 768 single-character variants of an account id; trees of 1 to 33 leaves, with 561 wrong indexes; a
lock (6.0 million gas) and a recovery (4.4 million) by 256 validators at the largest stake. The code is 15,258 bytes, against a limit of 24,576.

### Second review

An independent tester (a model) read the three later changes, and found no defect in them.

| Change | What was checked |
|---|---|
| The relay fee | For any split of a withdrawal into parts, the recipient gets the first `amount - relayFee` and the senders the rest. A refused transfer records nothing and earns nothing. The fee counts toward both limits and `_totalPaid`, and its transfer is the last step inside the reentrancy guard |
| `getSummary()` | It only reads. Each counter changes in the call that emits its log, and `_totalPaid` cannot overflow in fewer than 2^64 payments |
| The log of the first set | It creates no `handovers` entry, so that epoch cannot be activated again. An invalid set reverts the deployment with its log |

It noted four properties, none of which lets anyone take another's money:

- A withdrawal of `relayFee` pays no fee, while one of 1 micro-USD more gives its recipient 1 micro-USD. The fee has no upper bound, so the docs now tell each firm to check the options.
- Whoever sends the last part gets the whole fee, and anyone can front-run a relayer for it.
- A forfeited fee stays in the contract and also counts as paid, so it is a surplus that hides as much of a false deposit.
- A sender can starve a transfer of gas and still finish the call only if that transfer costs about 64 times the rest of the call. Retries ([B5](../bugs/b5-refused-transfer-not-retried.md)) now make that harmless.

The tester then changed one thing, which nobody else has read: `payWithdrawals` returns the sum that it paid.

### Accepted risks

- **A third of the governing set can freeze the funds indefinitely, also after it has left the chain.** Confirmed: a departed validator with 34% locked before
  `activateSet`, and neither set could recover. A timeout that lets a pending set govern would end that, but would let stolen consensus keys plus a third of the
  operator keys take everything, where two-thirds are needed now. The departed validator's bond is frozen too.
- `lockStakeBps` can force a recovery at any time. Lock signatures from false alarms add up within a generation. An expiry would require watchers to agree on one.
- The limits are shared and have no queue. Someone who deposits and withdraws in a cycle can delay others, for the cost of gas.
- A lock must be included within `disputeSeconds`. An outage of the EVM chain does not extend that.
- A stolen quorum can also attest false deposits on the Tuvalo chain, and withdraw them as real withdrawals. The bridge process must lock on that too.
- The chain must refuse destinations that the contract cannot pay before the two are connected.
- The token's issuer can block the contract or pause the token.

[bridge-process.md](bridge-process.md) has the chain's side, the process, and the three later changes to the contract.

## Details as of release 0.6.0

The contract records what it has paid of each leaf, so no checkpoint pays one twice. Each limit is a token bucket: it allows its amount at once, and refills
by that amount per hour or day. A withdrawal that exceeds what is available is paid in parts, by repeated calls. All withdrawals share the limits, in the
order of the calls, so a large one can delay the others. If a transfer does not lower the contract's balance, whatever the token returns, the contract
emits `TransferFailed`, pays the rest of the batch, and keeps that withdrawal payable. The bridges simulate its payment in their turns, and send it again once it would succeed.

| What | Result | Measured by, in `tests/bridge/` |
|---|---|---|
| A deposit | 87,000 gas | `bridge_contract.test.js`, on anvil, with 21 validators of which 15 sign, 2^24 leaves and new recipients |
| A checkpoint | 262,000 gas | The same |
| A batch of 100 withdrawals | 90,000 gas each | The same |
| From a deposit's finality to the trader's balance | 0.15 to 0.31 s | `bridge_round_trip.test.js`: 10 deposits in two runs, 4 validators on 3 shared cores, proof profile `none`. The devnet polls every 100 ms; the default `poll_interval_ms` adds up to 0.4 s |

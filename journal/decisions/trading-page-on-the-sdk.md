# The trading page runs the SDK, and the gateway no longer serves it

**Problem.** The page was a client of the gateway's API. It needed a Linux process, took the gateway's word, and could only print the commands for a deposit or a withdrawal.

Keeping both back ends behind an interface would have kept two sets of rules for lost replies, which had caused eight bugs with one set. The gateway's page is deleted. A gateway's owner opens the same
account with its key file.

## Keys

| Option | Result |
|---|---|
| A signature of fixed text, or of EIP-712 data | The same account on every host. Any site can ask for the same signature, and no wallet can tell |
| A signature of an EIP-4361 message that names the host | Chosen. A wallet can compare the host with the requesting origin. The account then depends on the host, and a lost domain would lose it |
| Only a random phrase | No phishing by signature, but a backup before the first deposit. Offered too |

The signature gives a BIP-39 phrase, not keys. That answers the lost domain: the trader can write it down, and every other client already takes it.
Only `r` is used, because wallets differ in `v` and may differ in the sign of `s`. Signing twice finds a wallet with random nonces before any deposit. A stored account id finds one that changes later.
Neither helps a trader who has no backup, and whose wallet changes its nonces in a new browser. Hence the notice that stays.

A non-extractable WebCrypto key cannot sign BIP-340, and wrapping the phrase with one stops neither a script in the page nor a reader of the disk. It was not used.

## Lost replies

[The earlier design](unresolved-actions.md) stored a request before sending it, and asked the gateway afterwards. Now the chain's updates answer, and they name an action only by its commitment, which exists
once it is signed. A withdrawal has no other id, and a refused order's outcome has no client order id.

| Option | Result |
|---|---|
| Store the terms before signing, and match events | Cannot tell two equal withdrawals apart, nor a refusal from a drop |
| A hook in the SDK between signing and sending | An asynchronous step in the path of every bot |
| The page wraps the transport, and holds frames while a signed id is not on disk | Chosen. No SDK change, and a failed write sends nothing |

The record is one IndexedDB value with its resume height, so a crash cannot separate them. An action can execute at most 40 blocks above the height at its signing, so it is dropped once the delivered height has passed that.

Tabs used to share the store and each resolved it. A Web Lock now gives the account to one tab, which removes those races, at the cost of two markets side by side.
Typed client order ids are gone, and with them W20's class.

A notice used to need a failed request. The SDK has no such event, since it fails over and resends the same bundle, so a notice appears after 3 s without an outcome.

## What the tests in a real browser found

| Finding | Change |
|---|---|
| A failed write closed the trader, and the page took that for lost history: it called a never-sent order *too old to trace* | Only a close by the SDK itself skips updates |
| A new browser read no account until its registration had an outcome, so in a halt it showed no positions | It reads at once, and registers beside that |
| In a halt, a dead validator's error replaced the height that the others reported, as in W6 | The banner keeps the last failure of each kind |
| No bridge submits the checkpoint of a withdrawal that pays no fee, so *ready to be paid* never came | *Redeem* sends both transactions, and the row says which is due |

An idle page with 120 markets kept its main thread busy for 14% of the time, on three cores shared with the devnet. It was not profiled.

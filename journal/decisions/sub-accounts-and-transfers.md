# Sub-accounts, transfers and the roles of keys

## Problem

A market maker could not keep strategies apart: one account had one margin, one dead-man switch and one set of keys. Moving money between
accounts meant a withdrawal and a deposit, both public on the other chain. Nobody could list an account's keys, and a risk dashboard needed a key that could trade.

## Sub-accounts

| Option | Result |
|---|---|
| A `sub_account` field in the bundle header, as [on paper](protocol-version-4-formats.md) | Admission, streams, logins, heartbeats, drop proofs and stealth channels all key on the account, so each needs a second key. It also stores the link, and a verifier sees one signer for all |
| An on-chain parent of an ordinary account | Allows pooled fee tiers, self-trade prevention and a list. Needs consent from both sides, and an index in the state |
| **An ordinary account with derived keys** | No change of the chain. Margin, switch, keys and statement are separate by construction, and a sub-account's key file can go to a desk without exposing the owner's |

The seed is a hash of the account key's secret, because key files hold no BIP-39 seed. The cost of the choice: volumes are not pooled, and an owner's accounts can trade with each other.

## Transfers

`transfer` and `withdraw` share one check, so a rule added to one holds for both. Three abuses needed rules of their own.

| Abuse | Options | Choice |
|---|---|---|
| One USD funds any number of accounts, each of which frees a slot for unfunded accounts. Through the bridge this costs gas ([K30](../bugs/k30-exchange-state-outlives-deposit.md)), and by transfer it would be free | Leave the recipient unfunded: sub-accounts would use up the 100,000 slots and get few streams. A fee on every transfer: taxes the honest case. A fee from the sender: tells it whether the recipient was funded | The recipient pays 1 USD once, out of the amount. A million records cost a million USD |
| Collateral buys admission (20 actions of burst per USD) and match steps. Passing it through 40 accounts in 40 blocks would buy 40 bursts | Block all transfers of an account that has just received one: a stranger could freeze it for 1 USD every 2 s | Only the received amount is held, for 40 blocks, which is four of admission's decay times. That also bounds the notes that two accounts can create to one per USD and second |
| Probing which account ids exist | Hold the money for an unregistered id, as deposits do: a typo with a valid checksum loses it, and the held list grows | Refuse, but check the recipient last, so a hit costs 1 USD and notifies the owner |

Spam of another account's updates costs the sender 1 USD each, which the target keeps.

The funding premium counts an order only with the lowest free margin that its account had in the block. A transfer is the first way to raise that margin
from outside in mid-block, so it records the recipient's free margin first.

## Keys

New roles are new actions, not fields of `AuthorizeKey` and `RevokeKey`: in versions 1 to 3 the stream position follows those fields, and their state stores them.
`Register` keeps its index 4, and the new actions follow it.

A read-only key is refused at the ingress, before it can use the account's quota. If a faulty validator carries its action, execution treats it as a stranger's,
so it cannot cause an update of the account either.

Revoking with a cancel cancels all orders of the account. Tagging each order with its key was rejected. An order's 64 bytes are full, a bulk cancel would
change from constant time to a scan of up to 131,072 orders, and it would be unsafe: a stolen key can amend another key's order to a bad price, which would survive.

Keys are part of the account's view, so every read proves them. That adds 4 bytes to a view, and 41 for each key.

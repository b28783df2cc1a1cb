# One Merkle leaf per account and block, not per order

**Problem.** 50 traders send most of the flow, and one may send 30%. At 150,000 orders/s that trader has 2,250 outcomes in
each block. With one leaf per order it would get 2,250 paths of 13 hashes, 0.9 MB of proof per block. Maker fills,
triggers and liquidations have no order of their own in that block, and a trader must miss none across a reconnection.
Proving a drop would need an index by order id, at 400,000 inserts a second.

**Chosen.** Each block has one salted `AccountUpdate` per touched account, holding all its outcomes and events and the
height of that account's previous update. By arithmetic, not by a measured comparison:

- One path per account and block.
- The links between updates show a gap, so "missed none" is checked by the client and not promised by the server.
- A drop needs no index. More than a third of stake signs "at height H this account's latest update is at height X". The
  client holds the chain of updates up to X, so every order that expired by H and is not in it is dropped. One signature
  covers any number of orders, which matters when thousands expire together after a halt.

**Cost.** A trader cannot show one outcome to a third party with this proof without showing the rest of that update.
Selective disclosure uses the stealth outputs for that reason.

# Order ids for programs that exit after one order

`tuvalo order` and the C++ example took the time as the client order id. The exchange stores used ids as runs of consecutive ids
(`client-order-ids.md`), so each such order cost a run of 24 bytes in every copy of the state, and pushed older runs out. The
options were weighed by reasoning, and only the last was built.

- **Ask the chain for the highest used id, and add one.** That is exactly the next id of a gateway or a bot on the same account.
  Two commands could also take one id, and a retry after an unknown outcome would then read the other's order as its own.
- **A coarser clock** still leaves a gap between any two orders that a person types.
- **A counter in a locked file, per chain and account, from a random start.** One run per machine. A lost or unwritable file
  costs a new run and nothing else. The start lies between 2^52 and 2^53: above ids from a clock in microseconds, and exact in JSON.

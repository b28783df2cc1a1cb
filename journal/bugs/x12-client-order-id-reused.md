# X12: an id of a counter filled twice

**Found by** independent testers (models). After 150 refused orders, a resent order with id 1 filled again.

**Cause.** Each refused id splits a run of accepted ids, and an account forgot all but its latest 32 or more runs.

**Fix.** Version 3 bounds the runs by closing gaps instead of forgetting ids (`id_runs.cpp`). An id in a closed region gets `client_order_id_too_old`. Gaps
that an ascending sequence skipped close early, which keeps timestamps cheap. Others close only beyond a limit that collateral backs. A gap closes only within one bit
length, narrowest first, and last of all after consecutive ids, so another client's next ids stay free. One floor per account would have refused those.
Counting a refused id as used would break retries, and would not help with dropped orders. [K4](k4-hashed-ids-forgotten.md) covers hashed ids.

**Tests.** `ClientOrderIds.CounterWithRefusedIdsIsNeverForgotten`, `IdleClientsKeepTheirNextIds`, `ManyCountersShareAnAccount` and `RandomIdsAreRefusedRatherThanForgotten`.
`Version2ForgetsACounterWithRefusedIds` shows the bug. Both scripts pass.

**Cost.** A run takes 32 bytes of memory instead of 24. An account without collateral keeps up to 256 runs instead of 32, and a funded one up to 16,384. Beyond that limit, a client
with random ids outside the hashed range has new ids refused, and must count up.

# G67: an attached order that had ended was said never to have existed

**Found by** an independent tester (a model), by listing the readers of an account's used ids.

**How it showed.** `tuvalo order cancel ID --market M` for a stop-loss that had ended exited with 0 and reported a blocked id, which means that the order never executed. It might have fired and filled.
After an outage, the gateway answered -2013, "does not exist", for an attached order that began and ended in it.

**Cause.** Both take an id that the chain does not list as used for an order that was never accepted. The chain does not record the ids of attached orders.

**Fix.** The terminal treats every id from 2^63 on as uncertain, and exits with 3. The gateway answers -1007 if the entry's id was or may have been used before its last load.
Recording the ids on the chain was rejected: a hashed entry would take twice the room in the account's bounded list of ids, which is what makes a resent order execute once.

**Tests.** `tests/gateway/gateway_order_types.test.js` and `gateway_order_types_outage.test.js`.

# G28: After a kill, a cancel ended a later order

Found by an independent tester (a model).

Cause: The fix of K6 held a cancel of an unknown name for 40 blocks, and then looked the name up afresh.
Fix: A held cancel or modify
ignores an order that was requested after it. Test: `tests/gateway/gateway_journal.test.js`, "after a kill, a cancel does not
end an order that was sent after it". It fails with the fix taken out. Cost: none.

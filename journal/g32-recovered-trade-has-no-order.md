# G32: A recovered trade of another client has no order (open)

Found by an independent tester (a model).

If another client's order began and ended in a long outage, its trades are listed, but their `orderId` answers -2013 and
`allOrders` omits it. The statement lacks the order's terms. No fix was attempted, for lack of time. Expected to fail:
`OrderStoreTest.KnownIssueG32ARecoveredTradeOfAnotherClientHasNoOrder`.

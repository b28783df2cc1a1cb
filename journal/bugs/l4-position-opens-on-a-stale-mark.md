# L4: a position could open on a stale mark

**Found by** an independent reader (a model), as contradiction 19.

**How it showed.** No new risk may enter on a stale mark. But a closing order traded with any resting order, so it could open its maker's position. A well funded
account could so pass its position to a thin one and withdraw everything, while nothing could value or liquidate that position.

**Cause.** Only an order's entry checked the mark.

**Fix.** From version 3, a resting order fills on a stale mark only as far as it closes its owner's position. What is left when a taker meets it is cancelled with `stale_oracle`.
Passing over it would break price-time priority and leave a crossed book. The first response had only added the limit to the promise.

**Tests.** `StaleMark.RestingOrdersOnlyCloseFromVersion3` shows the fault under version 2. The model of `Property.EngineAgreesWithModel` and the auditor have the rule.

**Cost.** While a mark is stale, a position closes only against an opposite position, so there is less liquidity. Makers can lose resting orders then.

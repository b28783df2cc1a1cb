# X54: a market order needed margin for its whole slippage cap

**Found by** an independent tester (a model), through the gateway.

**How it showed.** A market order for 90% of buying power was refused, while a limit order of the same size filled.

**Cause.** Entry charged the loss of a fill at the order's limit, 5% from the mark. At 20x that doubled the margin. A sell's minimum notional was also counted 5% too low.

**Fix.** A market order never rests, and each fill has its own check. So entry values it at the best opposing price. Valuing it at the mark was simpler, but a limit order below the mark pays a smaller fee, so it would have passed where the market order did not.

**Test.** `Figures.AMarketOrderFillsWhateverALimitOrderCanAfford` searches for the largest limit order of 200 random accounts, and requires the market order of that size to leave the same account. It fails on the old rule.

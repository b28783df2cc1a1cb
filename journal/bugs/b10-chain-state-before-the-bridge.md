# B10: an upgraded chain hid false deposits, and an old chain could not be connected

**Found by** the bridge's author (a model).

**Cause.** The inflow of an upgraded chain started at zero, so what it owed looked like a surplus. A chain without bridges evicted withdrawals past 262,144, which no bridge could then fetch.

**Fix.** The migration sets the inflow to what the chain owes. A chain without bridges starts an empty tree when it is full, and subtracts the abandoned withdrawals from the inflow. They keep their proof files.
Starting a bridge from the evicted accumulator was rejected: the contract would still pay those leaves, which such a chain has paid by hand. Refusing withdrawals would stop every chain without a bridge.

**Tests.** `UpgradedBridgeLedgerTest.TheInflowStartsFromWhatTheChainOwes` and `BridgeLedgerTest.AChainWithoutBridgesRestartsAFullTreeAndStaysConnectable`.

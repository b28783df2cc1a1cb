// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// @notice A token bucket that holds at most `amount`, and refills by `amount` per period.
struct RateLimit {
    uint64 amount;
    uint32 periodSeconds;
    uint48 updateTime;
    uint112 usage; // In units of 1 / `periodSeconds` of the token, so that no refill is rounded away.
}

library RateLimits {
    function getAvailable(RateLimit memory limit) internal view returns (uint256) {
        uint256 capacity = uint256(limit.amount) * limit.periodSeconds;
        return Math.saturatingSub(capacity, _getUsage(limit)) / limit.periodSeconds;
    }

    /// @dev Requires `amount` <= getAvailable().
    function consume(RateLimit storage limit, uint256 amount) internal {
        limit.usage = uint112(_getUsage(limit) + amount * limit.periodSeconds);
        limit.updateTime = uint48(block.timestamp);
    }

    /// @dev Keeps the usage, up to the new capacity, so that a lowered limit starts to refill at once.
    function setAmount(RateLimit storage limit, uint64 amount) internal {
        consume(limit, 0);
        limit.usage = uint112(Math.min(limit.usage, uint256(amount) * limit.periodSeconds));
        limit.amount = amount;
    }

    function _getUsage(RateLimit memory limit) private view returns (uint256) {
        return Math.saturatingSub(limit.usage, (block.timestamp - limit.updateTime) * limit.amount);
    }
}

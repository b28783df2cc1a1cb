// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";

/// @notice The chain's WithdrawalAuthorization, with its Merkle path in the tree of all withdrawals.
struct Withdrawal {
    bytes16 id;
    uint64 amount;
    address recipient;
    uint64 leafIndex;
    bytes32[] siblings;
}

/// @notice The chain's hashes of a withdrawal and of a Merkle path. docs/cryptography.md defines them.
library Withdrawals {
    function computeLeaf(Withdrawal calldata withdrawal) internal pure returns (bytes32) {
        bytes32 destination = bytes32(uint256(uint160(withdrawal.recipient)));
        bytes8 amount = _toLittleEndian(withdrawal.amount);
        return sha256(abi.encodePacked("\x11tuvalo/withdrawal", withdrawal.id, amount, destination));
    }

    /// @dev Returns zero if the path does not fit `leafCount`.
    function computeRoot(
        Withdrawal calldata withdrawal,
        bytes32 leaf,
        uint64 leafCount
    ) internal pure returns (bytes32) {
        uint256 index = withdrawal.leafIndex;
        if (index >= leafCount) return 0;
        bytes32[] calldata siblings = withdrawal.siblings;
        bytes32 node = leaf;
        uint256 usedCount = 0;
        for (uint256 lastIndex = leafCount - 1; lastIndex > 0; (index, lastIndex) = (index >> 1, lastIndex >> 1)) {
            if (index ^ 1 > lastIndex) continue;
            if (usedCount == siblings.length) return 0;
            bytes32 sibling = siblings[usedCount++];
            (bytes32 left, bytes32 right) = index & 1 == 0 ? (node, sibling) : (sibling, node);
            node = sha256(abi.encodePacked("\x12tuvalo/merkle-node", left, right));
        }
        if (usedCount != siblings.length) return 0;
        return sha256(abi.encodePacked("\x12tuvalo/merkle-root", _toLittleEndian(leafCount), node));
    }

    function _toLittleEndian(uint64 value) private pure returns (bytes8) {
        return Bytes.reverseBytes8(bytes8(value));
    }
}

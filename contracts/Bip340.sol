// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// @notice Verifies BIP-340 signatures, which validators' consensus and operator keys make, with `ecrecover`.
library Bip340 {
    uint256 private constant FIELD_SIZE = 2 ** 256 - 2 ** 32 - 977;
    uint256 private constant GROUP_ORDER = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141;
    bytes32 private constant CHALLENGE_TAG = sha256("BIP0340/challenge");
    uint8 private constant EVEN_Y = 27;

    /// @dev A signature is valid if s*G - e*P is the point with x = `nonce` and an even y. For the arguments
    /// (h, v, r, t), `ecrecover` returns the address of (t*Q - h*G) / r, where Q has x = r. So r = `key`, h = -s*r and
    /// t = -e*r yield the address of s*G - e*P. It fails for a `key` off the curve, and for one in 2^128 valid keys.
    function isValid(bytes32 key, bytes32 message, bytes32 nonce, uint256 scalar) internal view returns (bool) {
        if (uint256(key) >= GROUP_ORDER || uint256(nonce) >= FIELD_SIZE || scalar >= GROUP_ORDER) return false;
        (bool isOnCurve, uint256 nonceY) = _findEvenY(uint256(nonce));
        if (!isOnCurve) return false;
        uint256 challenge = uint256(sha256(abi.encodePacked(CHALLENGE_TAG, CHALLENGE_TAG, nonce, key, message)));
        uint256 negatedKey = GROUP_ORDER - uint256(key);
        address recovered = ecrecover(
            bytes32(mulmod(scalar, negatedKey, GROUP_ORDER)),
            EVEN_Y,
            key,
            bytes32(mulmod(challenge, negatedKey, GROUP_ORDER))
        );
        return recovered != address(0) && recovered == address(uint160(uint256(keccak256(abi.encode(nonce, nonceY)))));
    }

    function _findEvenY(uint256 x) private view returns (bool isOnCurve, uint256 y) {
        uint256 square = addmod(mulmod(mulmod(x, x, FIELD_SIZE), x, FIELD_SIZE), 7, FIELD_SIZE);
        y = Math.modExp(square, (FIELD_SIZE + 1) / 4, FIELD_SIZE);
        return (mulmod(y, y, FIELD_SIZE) == square, y % 2 == 0 ? y : FIELD_SIZE - y);
    }
}

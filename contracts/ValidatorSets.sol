// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Bip340} from "./Bip340.sol";

struct Validator {
    bytes32 consensusKey; // On the validator's host.
    bytes32 operatorKey; // Offline.
    uint64 stake;
}

struct Signature {
    uint16 signerIndex; // In the set. The signatures of one statement ascend by it.
    bytes32 nonce;
    uint256 scalar;
}

enum KeyKind {
    Consensus,
    Operator,
    Either
}

/// @notice Hashes validator sets and counts the stake that has signed. The contract stores only the hashes.
library ValidatorSets {
    uint256 private constant MAX_VALIDATOR_COUNT = 256;

    error InvalidValidatorSet();
    error UnorderedSigner(uint16 signerIndex);
    error InvalidSignature(uint16 signerIndex);

    function computeHash(Validator[] memory set) internal pure returns (bytes32) {
        return sha256(abi.encode(set));
    }

    /// @dev The contract installs only a set that it has seen in full, so a wrong hash cannot strand the funds.
    function validate(Validator[] memory set) internal pure returns (bytes32 setHash) {
        require(set.length <= MAX_VALIDATOR_COUNT && sumStake(set) > 0, InvalidValidatorSet());
        return computeHash(set);
    }

    function sumStake(Validator[] memory set) internal pure returns (uint256 total) {
        for (uint256 index = 0; index < set.length; ++index) total += set[index].stake;
    }

    /// @dev Reverts on any invalid signature.
    function sumSignedStake(
        Validator[] memory set,
        bytes32 message,
        Signature[] calldata signatures,
        KeyKind kind
    ) internal view returns (uint256 signedStake) {
        uint256 minIndex = 0;
        for (uint256 index = 0; index < signatures.length; ++index) {
            Signature calldata signature = signatures[index];
            uint16 signer = signature.signerIndex;
            require(signer >= minIndex && signer < set.length, UnorderedSigner(signer));
            require(
                (kind != KeyKind.Operator && _isSignedBy(set[signer].consensusKey, message, signature)) ||
                    (kind != KeyKind.Consensus && _isSignedBy(set[signer].operatorKey, message, signature)),
                InvalidSignature(signer)
            );
            signedStake += set[signer].stake;
            minIndex = signer + 1;
        }
    }

    function _isSignedBy(bytes32 key, bytes32 message, Signature calldata signature) private view returns (bool) {
        return Bip340.isValid(key, message, signature.nonce, signature.scalar);
    }
}

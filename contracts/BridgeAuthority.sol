// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {KeyKind, Signature, Validator, ValidatorSets} from "./ValidatorSets.sol";

/// @notice Whose signatures the bridge accepts. docs/bridge.md has the statements and the reasons for the rules.
/// @dev The signing set is the newest that a quorum has named, and its consensus keys sign checkpoints. The governing
/// set trails it by `handoverSeconds`, and its operator keys can cancel all that the consensus keys have signed.
abstract contract BridgeAuthority {
    using ValidatorSets for Validator[];

    enum StatementKind {
        Checkpoint,
        Handover,
        Lock,
        Recovery,
        Hold
    }

    struct Handover {
        bytes32 setHash;
        uint64 activationTime;
    }

    uint256 private constant BASIS_POINTS = 10_000;

    bytes32 public immutable tuvaloChainId;
    uint32 public immutable disputeSeconds;
    /// @notice A dispute period or a hold also lasts this many blocks, so an outage of the chain cannot use it up.
    uint32 public immutable disputeBlocks;
    uint32 public immutable handoverSeconds;
    uint16 public immutable lockStakeBps;

    /// @notice Each recovery increments it, which voids every earlier statement.
    uint64 public generation;
    bool public isLocked;
    /// @notice No withdrawal is paid and no set is activated before this time and `holdEndBlock`.
    uint64 public holdEndTime;
    /// @notice Of all generations. Each hold signs it, so no signature counts twice.
    uint32 public holdCount;
    /// @notice The first epoch of each set.
    uint32 public signingEpoch;
    uint32 public governingEpoch;
    uint64 public holdEndBlock;
    bytes32 public signingSetHash;
    bytes32 public governingSetHash;
    mapping(uint64 generation => mapping(uint32 epoch => Handover)) public handovers;
    /// @dev The epoch of each set's latest handover.
    mapping(uint64 generation => mapping(bytes32 setHash => uint32 epoch)) private _lastEpochs;

    event HandoverSubmitted(uint32 indexed epoch, Validator[] set, uint64 activationTime);
    event SetActivated(uint32 indexed epoch, bytes32 setHash);
    event Locked(uint64 generation);
    event Held(uint64 endTime);
    event Recovered(uint64 generation, uint32 epoch, Validator[] set);

    error BridgeLocked();
    error BridgeHeld(uint64 endTime);
    error UnknownValidatorSet(bytes32 setHash);
    error InsufficientStake(uint256 signedStake, uint256 totalStake);
    error StaleEpoch(uint32 epoch, uint32 currentEpoch);
    error UnknownHandover(uint32 epoch);
    error HandoverPending(uint64 activationTime);

    modifier whenUnlocked() {
        require(!isLocked, BridgeLocked());
        _;
    }

    modifier whenNotHeld() {
        require(block.timestamp >= holdEndTime && block.number >= holdEndBlock, BridgeHeld(holdEndTime));
        _;
    }

    constructor(
        bytes32 chainId,
        uint32 disputePeriod,
        uint32 disputeBlockCount,
        uint32 delaySeconds,
        uint16 stakeBps,
        uint32 epoch,
        Validator[] memory set
    ) {
        tuvaloChainId = chainId;
        disputeSeconds = disputePeriod;
        disputeBlocks = disputeBlockCount;
        handoverSeconds = delaySeconds;
        lockStakeBps = stakeBps;
        // The logs then hold the members of every set, which each signed call needs.
        emit HandoverSubmitted(epoch, set, uint64(block.timestamp));
        _installSet(epoch, set);
    }

    /// @notice Makes `nextSet`, which starts in `epoch`, the signing set. `signers` is the present signing set.
    function submitHandover(
        uint32 epoch,
        Validator[] calldata nextSet,
        Validator[] calldata signers,
        Signature[] calldata signatures
    ) external whenUnlocked {
        require(epoch > signingEpoch, StaleEpoch(epoch, signingEpoch));
        bytes32 setHash = nextSet.validate();
        _requireSigningQuorum(StatementKind.Handover, abi.encode(epoch, setHash), signers, signatures);
        uint64 activationTime = uint64(block.timestamp) + handoverSeconds;
        handovers[generation][epoch] = Handover(setHash, activationTime);
        _lastEpochs[generation][setHash] = epoch;
        (signingEpoch, signingSetHash) = (epoch, setHash);
        emit HandoverSubmitted(epoch, nextSet, activationTime);
    }

    /// @notice Makes the set of a handover the governing set, once `handoverSeconds` have passed.
    function activateSet(uint32 epoch) external whenUnlocked whenNotHeld {
        require(epoch > governingEpoch, StaleEpoch(epoch, governingEpoch));
        Handover memory handover = handovers[generation][epoch];
        require(handover.activationTime != 0, UnknownHandover(epoch));
        require(block.timestamp >= handover.activationTime, HandoverPending(handover.activationTime));
        (governingEpoch, governingSetHash) = (epoch, handover.setHash);
        emit SetActivated(epoch, handover.setHash);
    }

    /// @notice Stops the bridge until a recovery.
    function lock(Validator[] calldata signers, Signature[] calldata signatures) external whenUnlocked {
        _requireLockStake(_hashStatement(StatementKind.Lock, ""), signers, signatures);
        _lock();
    }

    /// @notice Delays payments and activations for one dispute period from now. It ends by itself, so a validator can
    /// sign it on mere doubt. It takes the same stake as a lock.
    function hold(Validator[] calldata signers, Signature[] calldata signatures) external whenUnlocked {
        _requireLockStake(_hashStatement(StatementKind.Hold, abi.encode(holdCount)), signers, signatures);
        ++holdCount;
        holdEndTime = uint64(block.timestamp) + disputeSeconds;
        holdEndBlock = uint64(block.number) + disputeBlocks;
        emit Held(holdEndTime);
    }

    function _lock() internal {
        isLocked = true;
        emit Locked(generation);
    }

    /// @dev `terms` is the rest of the statement that the governing set's operator keys have signed.
    function _recover(
        uint32 epoch,
        Validator[] calldata nextSet,
        bytes memory terms,
        Validator[] calldata signers,
        Signature[] calldata signatures
    ) internal {
        bytes memory body = bytes.concat(abi.encode(epoch, nextSet.computeHash()), terms);
        _requireQuorum(
            governingSetHash,
            KeyKind.Operator,
            _hashStatement(StatementKind.Recovery, body),
            signers,
            signatures
        );
        isLocked = false;
        holdEndTime = holdEndBlock = 0;
        emit Recovered(++generation, epoch, nextSet);
        _installSet(epoch, nextSet);
    }

    function _requireSigningQuorum(
        StatementKind kind,
        bytes memory body,
        Validator[] calldata signers,
        Signature[] calldata signatures
    ) internal view {
        _requireQuorum(signingSetHash, KeyKind.Consensus, _hashStatement(kind, body), signers, signatures);
    }

    function _installSet(uint32 epoch, Validator[] memory set) private {
        signingEpoch = governingEpoch = epoch;
        signingSetHash = governingSetHash = set.validate();
        emit SetActivated(epoch, governingSetHash);
    }

    /// @dev It takes `lockStakeBps` of the governing set or of any later set. A replaced signing set still counts,
    /// because the handover that replaced it may be forged.
    function _requireLockStake(
        bytes32 message,
        Validator[] calldata signers,
        Signature[] calldata signatures
    ) private view {
        bytes32 setHash = signers.computeHash();
        require(
            setHash == governingSetHash || _lastEpochs[generation][setHash] > governingEpoch,
            UnknownValidatorSet(setHash)
        );
        uint256 signedStake = signers.sumSignedStake(message, signatures, KeyKind.Either);
        uint256 totalStake = signers.sumStake();
        require(signedStake * BASIS_POINTS >= totalStake * lockStakeBps, InsufficientStake(signedStake, totalStake));
    }

    function _requireQuorum(
        bytes32 expectedHash,
        KeyKind keyKind,
        bytes32 message,
        Validator[] memory signers,
        Signature[] calldata signatures
    ) private view {
        bytes32 setHash = signers.computeHash();
        require(setHash == expectedHash, UnknownValidatorSet(setHash));
        uint256 signedStake = signers.sumSignedStake(message, signatures, keyKind);
        uint256 totalStake = signers.sumStake();
        require(3 * signedStake > 2 * totalStake, InsufficientStake(signedStake, totalStake));
    }

    function _hashStatement(StatementKind kind, bytes memory body) private view returns (bytes32) {
        bytes memory header = abi.encode(tuvaloChainId, block.chainid, address(this), generation, kind);
        return sha256(bytes.concat("\x17tuvalo/bridge-statement", header, body));
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {ReentrancyGuard} from "@openzeppelin/contracts/utils/ReentrancyGuard.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

import {AccountIds} from "./AccountIds.sol";
import {BridgeAuthority} from "./BridgeAuthority.sol";
import {RateLimit, RateLimits} from "./RateLimits.sol";
import {Signature, Validator} from "./ValidatorSets.sol";
import {Withdrawal, Withdrawals} from "./Withdrawals.sol";

/// @notice An earlier contract of the same chain, whose funds a new one takes over.
interface IPredecessor {
    function token() external view returns (IERC20Metadata);
    function tuvaloChainId() external view returns (bytes32);
    function isLocked() external view returns (bool);
    function paidAmounts(bytes32 leaf) external view returns (uint256);
}

struct BridgeConfiguration {
    IERC20Metadata token;
    bytes32 tuvaloChainId;
    uint64 firstDepositId; // Above every id that the chain has credited.
    uint32 disputeSeconds;
    uint32 handoverSeconds;
    uint16 lockStakeBps;
    uint64 hourlyLimit;
    uint64 dailyLimit;
    uint64 relayFee; // Taken from each larger withdrawal, for the sender of the transaction that completes it.
    uint32 disputeBlocks;
    IPredecessor predecessor; // Zero for a chain's first contract.
}

/// @notice One consistent read for a bridge process. The counts let it detect logs that its RPC node omitted.
struct BridgeSummary {
    bytes32 tuvaloChainId;
    uint256 evmChainId;
    uint32 disputeSeconds;
    uint16 lockStakeBps;
    uint64 relayFee;
    uint64 hourlyLimit;
    uint256 availableAmount;
    uint256 balance;
    uint64 generation;
    bool isLocked;
    uint32 signingEpoch;
    uint32 governingEpoch;
    uint64 depositCount;
    uint64 checkpointCount;
    uint128 totalPaid;
    uint32 holdCount;
    uint32 disputeBlocks;
    IPredecessor predecessor;
}

/// @notice Holds the collateral of a Tuvalo chain. It has no owner and cannot be upgraded. See docs/bridge.md.
contract TuvaloBridge is BridgeAuthority, ReentrancyGuard {
    using RateLimits for RateLimit;
    using SafeERC20 for IERC20Metadata;
    using Withdrawals for Withdrawal;

    /// @dev As the chain's DepositTarget.
    enum DepositTarget {
        Account,
        OperatorBalance,
        InsuranceFund
    }

    struct DisputeEnd {
        uint64 time;
        uint64 blockNumber;
    }

    uint8 private constant TOKEN_DECIMALS = 6; // One unit is one micro-USD.
    uint16 private constant MAX_LOCK_STAKE_BPS = 3_333;
    uint64 public constant MIN_DEPOSIT = 1_000_000;
    uint64 public constant MAX_DEPOSIT = 2 ** 52;

    IERC20Metadata public immutable token;
    uint64 public immutable relayFee;
    uint64 public immutable firstDepositId;
    IPredecessor public immutable predecessor;

    uint64 public nextDepositId;
    uint64 private _checkpointCount;
    uint128 private _totalPaid;
    RateLimit public hourlyLimit = RateLimit(0, 1 hours, 0, 0);
    RateLimit public dailyLimit = RateLimit(0, 1 days, 0, 0);
    mapping(uint64 generation => mapping(bytes32 withdrawalRoot => DisputeEnd)) private _disputeEnds;
    mapping(bytes32 leaf => uint256 amount) private _paidAmounts;

    event Deposited(uint64 indexed id, DepositTarget target, bytes16 account, uint64 amount);
    event CheckpointSubmitted(uint64 withdrawalCount, bytes32 withdrawalRoot, uint64 payoutTime);
    event WithdrawalPaid(bytes32 indexed leaf, uint256 amount, uint256 remainingAmount);
    event TransferFailed(bytes32 indexed leaf);

    error InvalidConfiguration(string field);
    error DepositOutOfRange(uint64 amount);
    error InexactTransfer(uint256 receivedAmount);
    error DuplicateCheckpoint(bytes32 withdrawalRoot);
    error UnknownCheckpoint(bytes32 withdrawalRoot);
    error DisputePeriodOpen(uint64 payoutTime);
    error PredecessorUnlocked();
    error InvalidProof(uint256 index);
    error RecoveryExpired(uint64 expiryTime);

    constructor(
        BridgeConfiguration memory configuration,
        uint32 epoch,
        Validator[] memory set
    )
        BridgeAuthority(
            configuration.tuvaloChainId,
            configuration.disputeSeconds,
            configuration.disputeBlocks,
            configuration.handoverSeconds,
            configuration.lockStakeBps,
            epoch,
            set
        )
    {
        require(configuration.token.decimals() == TOKEN_DECIMALS, InvalidConfiguration("token"));
        require(configuration.disputeSeconds > 0, InvalidConfiguration("disputeSeconds"));
        require(configuration.disputeBlocks > 0, InvalidConfiguration("disputeBlocks"));
        require(configuration.handoverSeconds > configuration.disputeSeconds, InvalidConfiguration("handoverSeconds"));
        require(
            configuration.lockStakeBps > 0 && configuration.lockStakeBps <= MAX_LOCK_STAKE_BPS,
            InvalidConfiguration("lockStakeBps")
        );
        token = configuration.token;
        relayFee = configuration.relayFee;
        nextDepositId = firstDepositId = configuration.firstDepositId;
        _setLimits(configuration.hourlyLimit, configuration.dailyLimit);
        predecessor = configuration.predecessor;
        if (address(predecessor) == address(0)) return;
        require(
            address(predecessor.token()) == address(token) && predecessor.tuvaloChainId() == tuvaloChainId,
            InvalidConfiguration("predecessor")
        );
        // No bridge process watches it yet. A recovery opens it.
        _lock();
    }

    /// @param accountId The checksummed text, such as "tuvalo1vvn2djx4rqk8m59qyawts2sfnv7re7h4".
    function deposit(string calldata accountId, uint64 amount) external {
        _deposit(DepositTarget.Account, AccountIds.parse(accountId), amount);
    }

    /// @notice Credits the balance from which an operator bonds stake.
    function depositToOperator(string calldata operatorId, uint64 amount) external {
        _deposit(DepositTarget.OperatorBalance, AccountIds.parse(operatorId), amount);
    }

    function depositToInsuranceFund(uint64 amount) external {
        _deposit(DepositTarget.InsuranceFund, 0, amount);
    }

    /// @notice Starts the dispute period of the tree of the chain's first `withdrawalCount` withdrawals.
    function submitCheckpoint(
        uint64 withdrawalCount,
        bytes32 withdrawalRoot,
        Validator[] calldata signers,
        Signature[] calldata signatures
    ) external whenUnlocked {
        require(payoutTimes(generation, withdrawalRoot) == 0, DuplicateCheckpoint(withdrawalRoot));
        _requireSigningQuorum(
            StatementKind.Checkpoint,
            abi.encode(withdrawalCount, withdrawalRoot),
            signers,
            signatures
        );
        uint64 payoutTime = uint64(block.timestamp) + disputeSeconds;
        _disputeEnds[generation][withdrawalRoot] = DisputeEnd(payoutTime, uint64(block.number) + disputeBlocks);
        ++_checkpointCount;
        emit CheckpointSubmitted(withdrawalCount, withdrawalRoot, payoutTime);
    }

    /// @notice Pays what is left of each withdrawal, in order, as far as the limits allow. Anyone may call it.
    /// @dev A paid withdrawal or a failed transfer does not revert, so neither can block the rest of a batch.
    /// @return totalAmount The sum paid, with the fees. A simulated call thus tells whether a retry would pay.
    function payWithdrawals(
        uint64 withdrawalCount,
        bytes32 withdrawalRoot,
        Withdrawal[] calldata withdrawals
    ) external whenUnlocked whenNotHeld nonReentrant returns (uint256 totalAmount) {
        DisputeEnd memory end = _disputeEnds[generation][withdrawalRoot];
        require(end.time != 0, UnknownCheckpoint(withdrawalRoot));
        require(block.timestamp >= end.time && block.number >= end.blockNumber, DisputePeriodOpen(end.time));
        uint256 availableAmount = getAvailableAmount();
        uint256 totalFee = 0;
        for (uint256 index = 0; index < withdrawals.length; ++index) {
            Withdrawal calldata withdrawal = withdrawals[index];
            bytes32 leaf = withdrawal.computeLeaf();
            bytes32 root = withdrawal.computeRoot(leaf, withdrawalCount);
            require(root != 0 && root == withdrawalRoot, InvalidProof(index));
            (uint256 amount, uint256 fee) = _pay(withdrawal, leaf, availableAmount - totalAmount);
            totalAmount += amount;
            totalFee += fee;
        }
        hourlyLimit.consume(totalAmount);
        dailyLimit.consume(totalAmount);
        _totalPaid += uint128(totalAmount);
        // A sender that the token blocks forfeits the fees, and the withdrawals stay paid.
        if (totalFee > 0) token.trySafeTransfer(msg.sender, totalFee);
    }

    /// @notice Cancels every checkpoint and handover, installs `nextSet` and the limits, and unlocks the bridge.
    /// `signers` is the governing set, and a quorum of its operator keys must have signed.
    /// @param expiryTime In Unix seconds. Without it, a withheld statement could reinstall a retired set at any time.
    function recover(
        uint32 epoch,
        Validator[] calldata nextSet,
        uint64 hourlyAmount,
        uint64 dailyAmount,
        uint64 expiryTime,
        Validator[] calldata signers,
        Signature[] calldata signatures
    ) external nonReentrant {
        require(block.timestamp < expiryTime, RecoveryExpired(expiryTime));
        // Only the opening depends on the predecessor, whose governing set keeps its keys after it has retired.
        require(generation > 0 || address(predecessor) == address(0) || predecessor.isLocked(), PredecessorUnlocked());
        _recover(epoch, nextSet, abi.encode(hourlyAmount, dailyAmount, expiryTime), signers, signatures);
        _setLimits(hourlyAmount, dailyAmount);
    }

    function getSummary() external view returns (BridgeSummary memory) {
        return
            BridgeSummary({
                tuvaloChainId: tuvaloChainId,
                evmChainId: block.chainid,
                disputeSeconds: disputeSeconds,
                lockStakeBps: lockStakeBps,
                relayFee: relayFee,
                hourlyLimit: hourlyLimit.amount,
                availableAmount: getAvailableAmount(),
                balance: token.balanceOf(address(this)),
                generation: generation,
                isLocked: isLocked,
                signingEpoch: signingEpoch,
                governingEpoch: governingEpoch,
                depositCount: nextDepositId - firstDepositId,
                checkpointCount: _checkpointCount,
                totalPaid: _totalPaid,
                holdCount: holdCount,
                disputeBlocks: disputeBlocks,
                predecessor: predecessor
            });
    }

    /// @notice The earliest end of a checkpoint's dispute period, or zero.
    function payoutTimes(uint64 checkpointGeneration, bytes32 withdrawalRoot) public view returns (uint64) {
        return _disputeEnds[checkpointGeneration][withdrawalRoot].time;
    }

    /// @notice What has been paid of a withdrawal, under any checkpoint, by this contract and the earlier ones.
    function paidAmounts(bytes32 leaf) public view returns (uint256 amount) {
        amount = _paidAmounts[leaf];
        if (amount == 0 && address(predecessor) != address(0)) amount = predecessor.paidAmounts(leaf);
    }

    /// @notice The most that the limits let withdrawals take now.
    function getAvailableAmount() public view returns (uint256) {
        return Math.min(hourlyLimit.getAvailable(), dailyLimit.getAvailable());
    }

    function _deposit(DepositTarget target, bytes16 account, uint64 amount) private whenUnlocked nonReentrant {
        require(amount >= MIN_DEPOSIT && amount <= MAX_DEPOSIT, DepositOutOfRange(amount));
        uint256 previousBalance = token.balanceOf(address(this));
        token.safeTransferFrom(msg.sender, address(this), amount);
        uint256 receivedAmount = token.balanceOf(address(this)) - previousBalance;
        require(receivedAmount == amount, InexactTransfer(receivedAmount));
        emit Deposited(nextDepositId++, target, account, amount);
    }

    /// @dev `amount` includes `fee`, which is the last part of a withdrawal: only a paid recipient earns it.
    function _pay(
        Withdrawal calldata withdrawal,
        bytes32 leaf,
        uint256 maxAmount
    ) private returns (uint256 amount, uint256 fee) {
        uint256 paidAmount = paidAmounts(leaf);
        amount = Math.min(withdrawal.amount - paidAmount, maxAmount);
        if (amount == 0) return (0, 0);
        uint256 netAmount = withdrawal.amount > relayFee ? withdrawal.amount - relayFee : withdrawal.amount;
        fee = Math.min(amount, Math.saturatingSub(paidAmount + amount, netAmount));
        if (amount > fee && !_tryTransfer(withdrawal.recipient, amount - fee)) {
            emit TransferFailed(leaf);
            return (0, 0);
        }
        _paidAmounts[leaf] = paidAmount + amount;
        emit WithdrawalPaid(leaf, amount, withdrawal.amount - paidAmount - amount);
    }

    /// @dev The balance decides. A token may return false from a successful transfer, which must not stay payable.
    function _tryTransfer(address recipient, uint256 amount) private returns (bool isTransferred) {
        uint256 previousBalance = token.balanceOf(address(this));
        token.trySafeTransfer(recipient, amount);
        return token.balanceOf(address(this)) < previousBalance;
    }

    function _setLimits(uint64 hourlyAmount, uint64 dailyAmount) private {
        require(hourlyAmount > 0 && hourlyAmount <= dailyAmount, InvalidConfiguration("hourlyLimit"));
        hourlyLimit.setAmount(hourlyAmount);
        dailyLimit.setAmount(dailyAmount);
    }
}

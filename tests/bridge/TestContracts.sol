// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";

import {Bip340} from "../../contracts/Bip340.sol";

/// @notice A collateral that can block a recipient, as USDC can, and take a fee from a transfer, as USDT can.
/// It can also return false from a successful `transfer`, and call its caller back.
contract TestToken is ERC20("Test USD", "TUSD") {
    mapping(address recipient => bool) private _isBlocked;
    uint256 private _fee;
    bool private _transferResult = true;
    bytes private _callbackData;

    error AllowanceNotReset();
    error BlockedRecipient();

    function mint(address recipient, uint256 amount) external {
        _mint(recipient, amount);
    }

    function setBlocked(address recipient, bool isBlocked) external {
        _isBlocked[recipient] = isBlocked;
    }

    function setFee(uint256 fee) external {
        _fee = fee;
    }

    function setTransferResult(bool result) external {
        _transferResult = result;
    }

    /// @notice The next transfer first calls its caller with `data`, and fails if that call fails.
    function setCallbackData(bytes calldata data) external {
        _callbackData = data;
    }

    function transfer(address recipient, uint256 amount) public override returns (bool) {
        super.transfer(recipient, amount);
        return _transferResult;
    }

    /// @dev USDT's rule.
    function approve(address spender, uint256 amount) public override returns (bool) {
        if (amount != 0 && allowance(msg.sender, spender) != 0) revert AllowanceNotReset();
        return super.approve(spender, amount);
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function _update(address sender, address recipient, uint256 amount) internal override {
        require(!_isBlocked[recipient], BlockedRecipient());
        bytes memory callbackData = _callbackData;
        if (callbackData.length > 0) {
            delete _callbackData;
            Address.functionCall(msg.sender, callbackData);
        }
        super._update(sender, recipient, amount - _fee);
    }
}

// solhint-disable-next-line no-empty-blocks
contract EighteenDecimalToken is ERC20("Test Ether", "TETH") {}

contract SignatureVerifier {
    function isValid(bytes32 key, bytes32 message, bytes32 nonce, uint256 scalar) external view returns (bool) {
        return Bip340.isValid(key, message, nonce, scalar);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

import {Bip340} from "../../contracts/Bip340.sol";

/// @notice A collateral that can block a recipient, as USDC can, and take a fee from a transfer, as USDT can.
contract TestToken is ERC20("Test USD", "TUSD") {
    mapping(address recipient => bool) private _isBlocked;
    uint256 private _fee;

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

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function _update(address sender, address recipient, uint256 amount) internal override {
        require(!_isBlocked[recipient], BlockedRecipient());
        super._update(sender, recipient, amount - _fee);
    }
}

contract SignatureVerifier {
    function isValid(bytes32 key, bytes32 message, bytes32 nonce, uint256 scalar) external view returns (bool) {
        return Bip340.isValid(key, message, nonce, scalar);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice Reads the text form of an account id: bech32m (BIP-350) with the prefix "tuvalo", in lower case.
library AccountIds {
    bytes7 private constant PREFIX = "tuvalo1";
    // The index of each character in the alphabet "qpzry9x8gf2tvdw0s3jn54khce6mua7l", or NO_SYMBOL.
    bytes26 private constant LETTER_SYMBOLS = hex"1dff180d19090817ff12161f1b13ff010003100b1c0c0e060402";
    bytes10 private constant DIGIT_SYMBOLS = hex"0fff0a1115141a1e0705";
    uint8 private constant NO_SYMBOL = 0xff;
    uint256 private constant TEXT_LENGTH = 39;
    uint256 private constant CHECKSUM_BITS = 30;
    uint256 private constant PADDING_BITS = 2;
    uint256 private constant BECH32M_CONSTANT = 0x2bc830a3;

    error MalformedAccountId(string text);
    error WrongAccountIdChecksum(string text);

    function parse(string calldata text) internal pure returns (bytes16) {
        bytes calldata characters = bytes(text);
        require(characters.length == TEXT_LENGTH && bytes7(characters) == PREFIX, MalformedAccountId(text));
        uint256 remainder = _checksumPrefix();
        uint256 bits = 0;
        for (uint256 index = PREFIX.length; index < TEXT_LENGTH; ++index) {
            uint256 symbol = _findSymbol(characters[index]);
            require(symbol != NO_SYMBOL, MalformedAccountId(text));
            remainder = _appendSymbol(remainder, symbol);
            bits = (bits << 5) | symbol;
        }
        require(remainder == BECH32M_CONSTANT, WrongAccountIdChecksum(text));
        bits >>= CHECKSUM_BITS;
        require(bits % (1 << PADDING_BITS) == 0, MalformedAccountId(text));
        return bytes16(uint128(bits >> PADDING_BITS));
    }

    function _findSymbol(bytes1 character) private pure returns (uint8) {
        if (character >= "a" && character <= "z") return uint8(LETTER_SYMBOLS[uint8(character) - uint8(bytes1("a"))]);
        if (character >= "0" && character <= "9") return uint8(DIGIT_SYMBOLS[uint8(character) - uint8(bytes1("0"))]);
        return NO_SYMBOL;
    }

    function _checksumPrefix() private pure returns (uint256 remainder) {
        uint256 length = PREFIX.length - 1;
        remainder = 1;
        for (uint256 index = 0; index < length; ++index)
            remainder = _appendSymbol(remainder, uint8(PREFIX[index]) >> 5);
        remainder = _appendSymbol(remainder, 0);
        for (uint256 index = 0; index < length; ++index)
            remainder = _appendSymbol(remainder, uint8(PREFIX[index]) & 31);
    }

    function _appendSymbol(uint256 remainder, uint256 symbol) private pure returns (uint256 next) {
        next = ((remainder & 0x1ffffff) << 5) ^ symbol;
        if (remainder & (1 << 25) != 0) next ^= 0x3b6a57b2;
        if (remainder & (1 << 26) != 0) next ^= 0x26508e6d;
        if (remainder & (1 << 27) != 0) next ^= 0x1ea119fa;
        if (remainder & (1 << 28) != 0) next ^= 0x3d4233dd;
        if (remainder & (1 << 29) != 0) next ^= 0x2a1462b3;
    }
}

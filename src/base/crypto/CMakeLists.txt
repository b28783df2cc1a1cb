tuvalo_add_library(crypto PUBLIC tuvalo_util OpenSSL::Crypto PRIVATE PkgConfig::secp256k1 PkgConfig::sodium TEST Boost::json)

# The BIP-39 word list is compiled in from Debian's python3-mnemonic. A test pins its hash.
file(STRINGS /usr/lib/python3/dist-packages/mnemonic/wordlist/english.txt words)
list(JOIN words "\",\n\"" words)
file(CONFIGURE OUTPUT generated/bip39_english.inc CONTENT "\"${words}\"\n")
target_include_directories(tuvalo_crypto PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

tuvalo_add_library(evm PUBLIC tuvalo_launch tuvalo_wallet Boost::json PRIVATE PkgConfig::secp256k1)

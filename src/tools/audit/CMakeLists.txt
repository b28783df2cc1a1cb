# The auditor links no library that executes blocks, so it cannot share the node's rules.
tuvalo_add_library(
  audit
  PUBLIC tuvalo_protocol tuvalo_reference
  PRIVATE Boost::json OpenSSL::Crypto PkgConfig::secp256k1 ZLIB::ZLIB
  TEST tuvalo_exchange tuvalo_storage)

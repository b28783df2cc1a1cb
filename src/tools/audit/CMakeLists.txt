# The auditor links no other library of src/, so it cannot share code with the node.
tuvalo_add_library(
  audit
  PUBLIC absl::btree fmt::fmt
  PRIVATE Boost::json OpenSSL::Crypto PkgConfig::secp256k1 ZLIB::ZLIB
  TEST tuvalo_exchange tuvalo_storage)

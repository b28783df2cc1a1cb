tuvalo_add_library(
  gateway
  PUBLIC tuvalo_api tuvalo_client tuvalo_launch tuvalo_statement tuvalo_storage Boost::json
  PRIVATE tuvalo_exchange tuvalo_wallet RocksDB::rocksdb-shared spdlog::spdlog
  TEST tuvalo_devnet tuvalo_frozen)

tuvalo_add_library(
  gateway
  PUBLIC tuvalo_api tuvalo_client tuvalo_launch tuvalo_statement tuvalo_storage tuvalo_wallet Boost::json
  PRIVATE tuvalo_exchange RocksDB::rocksdb-shared spdlog::spdlog
  TEST tuvalo_devnet tuvalo_frozen)

tuvalo_add_library(
  observer
  PUBLIC tuvalo_api tuvalo_launch tuvalo_segments
  PRIVATE tuvalo_exchange tuvalo_pages RocksDB::rocksdb-shared prometheus-cpp::core spdlog::spdlog
  TEST tuvalo_execution)

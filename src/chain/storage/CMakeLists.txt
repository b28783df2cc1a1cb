tuvalo_add_library(storage PUBLIC tuvalo_protocol PRIVATE PkgConfig::xxhash spdlog::spdlog)

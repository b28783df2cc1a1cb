tuvalo_add_library(segments PUBLIC tuvalo_api tuvalo_launch PRIVATE spdlog::spdlog ZLIB::ZLIB)

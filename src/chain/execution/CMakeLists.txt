tuvalo_add_library(execution PUBLIC tuvalo_block_io tuvalo_exchange PRIVATE tuvalo_frozen absl::btree spdlog::spdlog TEST tuvalo_net tuvalo_trace)

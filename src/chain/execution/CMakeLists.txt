tuvalo_add_library(execution PUBLIC tuvalo_exchange tuvalo_protocol PRIVATE absl::btree spdlog::spdlog TEST tuvalo_net tuvalo_trace)

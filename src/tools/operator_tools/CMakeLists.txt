tuvalo_add_library(operator_tools PUBLIC tuvalo_api tuvalo_execution tuvalo_launch PRIVATE absl::time Boost::json spdlog::spdlog)

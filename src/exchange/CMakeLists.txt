tuvalo_add_library(exchange PUBLIC tuvalo_util PRIVATE tuvalo_crypto absl::btree)

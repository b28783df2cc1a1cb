tuvalo_add_library(frozen PUBLIC tuvalo_block_io PRIVATE absl::btree)

tuvalo_add_library(exchange PUBLIC tuvalo_protocol PRIVATE absl::btree TEST tuvalo_frozen tuvalo_reference)

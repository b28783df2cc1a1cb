# The model links no library with trading rules, so it cannot share logic with the engine.
tuvalo_add_library(reference PUBLIC tuvalo_protocol absl::btree absl::function_ref)

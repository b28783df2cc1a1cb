// Prometheus's text format, for values that no registry holds.
#pragma once

#include <fmt/format.h>

namespace tuvalo::api {

// `name` gets the prefix "tuvalo_". A name that ends in "_total" is a counter.
inline std::string format_metric(std::string_view name, std::string_view help, uint64_t value) {
  return fmt::format("# HELP tuvalo_{0} {1}\n# TYPE tuvalo_{0} {2}\ntuvalo_{0} {3}\n", name, help,
                     name.ends_with("_total") ? "counter" : "gauge", value);
}

}  // namespace tuvalo::api

// The parameters that each endpoint takes. Any other is refused by name, so that none is silently ignored.
#pragma once

#include "gateway/parameters.hpp"

namespace tuvalo::gateway {

using ParameterNames = std::span<const std::string_view>;

// `route_name` is a method and a path. A route without an entry takes no parameter of its own.
ParameterNames find_parameter_names(std::string_view route_name);
// Allows `names`, and those of authentication. Also refuses two names of one value that differ, and a value that is
// outside the parameter's enumeration on every endpoint.
[[nodiscard]] ApiResult<> check_known_parameters(const Parameters& parameters, ParameterNames names);
// For the query of a stream's URL.
[[nodiscard]] ApiResult<> check_stream_parameters(const net::HttpFields& query,
                                                  std::span<const std::string> event_types);

}  // namespace tuvalo::gateway

#include "api/connection_limits.hpp"

#include <sys/resource.h>

#include "net/http.hpp"

namespace tuvalo::api {

// The result store caches up to 1,536 files. An observer's indexes open 1,024, and a validator's peers need as many.
constexpr size_t reserved_file_count = 3072;
constexpr size_t min_open_file_limit = 4096;

Result<ConnectionLimits> get_connection_limits() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max < min_open_file_limit) {
    return make_error("the limit on open files is {}, expected at least {}: raise it with `ulimit -n` or LimitNOFILE=",
                      limit.rlim_max, min_open_file_limit);
  }
  const size_t client_count = limit.rlim_max - reserved_file_count;
  const size_t http_count = std::min(net::HttpServerOptions().max_connection_count, client_count / 4);
  return ConnectionLimits{http_count, client_count - 2 * http_count};
}

}  // namespace tuvalo::api

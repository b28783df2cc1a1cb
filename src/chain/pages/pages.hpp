// Serves the browser pages from memory. Their policy lets them load and call their own origin only, and makes the
// browser refuse every API that would turn text into markup or code.
#pragma once

#include "net/http.hpp"

namespace tuvalo::pages {

// These return nothing unless `path` is "/", one of the page's files, or a file that both pages share. Thread-safe.
std::optional<net::HttpResponse> find_explorer_file(std::string_view path);
std::optional<net::HttpResponse> find_trading_file(std::string_view path);

}  // namespace tuvalo::pages

// Serves the explorer from memory. Its policy lets it load and call its own origin only, and makes the browser refuse
// every API that would turn text into markup or code.
#pragma once

#include "net/http.hpp"

namespace tuvalo::pages {

// Returns nothing unless `path` is "/" or one of the explorer's files. Thread-safe.
std::optional<net::HttpResponse> find_explorer_file(std::string_view path);

// Of a page's file, by its extension.
const char* get_content_type(std::string_view path);

}  // namespace tuvalo::pages

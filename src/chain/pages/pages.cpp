#include "pages/pages.hpp"

#include <algorithm>

#include "pages/embedded_files.hpp"

namespace tuvalo::pages {
namespace {

constexpr const char* content_security_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

}  // namespace

const char* get_content_type(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  return path.ends_with(".svg") ? "image/svg+xml" : "text/javascript; charset=utf-8";
}

std::optional<net::HttpResponse> find_explorer_file(std::string_view request_path) {
  const std::string path = request_path == "/" ? "/explorer/index.html" : std::string(request_path);
  const std::span<const EmbeddedFile> files = get_embedded_files();
  const auto file = std::ranges::find(files, path, &EmbeddedFile::path);
  if (file == files.end()) return std::nullopt;
  return net::HttpResponse{.content_type = get_content_type(path),
                           .body = std::string(file->content),
                           .headers = {{"Content-Security-Policy", content_security_policy},
                                       {"Cross-Origin-Opener-Policy", "same-origin"},
                                       {"Referrer-Policy", "no-referrer"},
                                       {"Cache-Control", "no-cache"}}};
}

}  // namespace tuvalo::pages

#include "segments/archive_location.hpp"

#include "net/http.hpp"

namespace tuvalo::segments {

ArchiveLocation ArchiveLocation::from_text(const std::string& text) {
  if (text.starts_with("http://") || text.starts_with("https://")) return {.url = text};
  return {.directory = text};
}

void bind_archives(launch::TomlSchema& schema, std::vector<ArchiveLocation>& locations) {
  schema.bind_tables("archives", locations, [](launch::TomlSchema& table, ArchiveLocation& location) {
    table.bind("directory", location.directory);
    table.bind("url", location.url);
    table.bind("is_public", location.is_public);
    table.bind("first_height", location.first_height.value);
  });
}

Result<> check_archives(std::span<const ArchiveLocation> locations) {
  for (const ArchiveLocation& location : locations) {
    if (location.directory.empty() == location.url.empty())
      return make_error("each [[archives]] table must have either directory or url");
    if (!location.url.empty()) TUVALO_TRY(net::parse_url(location.url));
  }
  return {};
}

std::vector<std::string> get_public_urls(std::span<const ArchiveLocation> locations) {
  std::vector<std::string> urls;
  for (const ArchiveLocation& location : locations) {
    if (location.is_public && !location.url.empty()) urls.push_back(location.url);
  }
  return urls;
}

}  // namespace tuvalo::segments

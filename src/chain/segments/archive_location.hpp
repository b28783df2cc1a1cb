// Where an archive of history is, as a configuration file or a command names it.
#pragma once

#include "launch/toml_schema.hpp"
#include "protocol/types.hpp"

namespace tuvalo::segments {

// Exactly one of `directory` and `url` is set.
struct ArchiveLocation {
  launch::Path directory{};
  std::string url{};
  bool is_public = true;  // whether a reply to a request for pruned history names `url`
  // The archive may lack the groups below this height's that a validator has pruned already.
  protocol::Height first_height{1};

  // A URL if `text` starts with "http://" or "https://", and otherwise a directory.
  static ArchiveLocation from_text(const std::string& text);
};

// Binds the tables [[archives]].
void bind_archives(launch::TomlSchema& schema, std::vector<ArchiveLocation>& locations);
[[nodiscard]] Result<> check_archives(std::span<const ArchiveLocation> locations);
std::vector<std::string> get_public_urls(std::span<const ArchiveLocation> locations);

}  // namespace tuvalo::segments

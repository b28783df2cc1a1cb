// The kinds of damage that every stored file is tested with.
#pragma once

#include "protocol/trading.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {

TUVALO_NAMED_ENUM(Damage, missing, truncated, corrupted, outdated)
inline constexpr std::array all_damage_kinds{Damage::missing, Damage::truncated, Damage::corrupted, Damage::outdated};

inline void damage_file(FileSystem& file_system, const Path& path, Damage damage, const Bytes& older_contents) {
  if (damage == Damage::missing) return require_value(file_system.remove_file(path));
  Bytes contents = damage == Damage::outdated ? older_contents : require_value(file_system.read_file(path));
  if (damage == Damage::truncated) contents.resize(contents.size() / 2);
  if (damage == Damage::corrupted && !contents.empty()) {
    for (const size_t offset : {size_t{0}, contents.size() / 2, contents.size() - 1}) contents[offset] ^= 1U;
  }
  require_value(file_system.replace_file(path, contents));
}

}  // namespace tuvalo::storage

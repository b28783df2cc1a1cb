// A Database in memory, for one thread.
#pragma once

#include <map>

#include "gateway/database.hpp"

namespace tuvalo::gateway {

struct MemoryDatabase final : Database {
  Result<> write_changes(const Changes& changes) override {
    for (const auto& [key, value] : changes) {
      values.erase(key);
      if (value) values.emplace(key, *value);
    }
    return {};
  }

  Result<std::optional<std::string>> read_value(const std::string& key) const override {
    const auto found = values.find(key);
    return found != values.end() ? std::optional(found->second) : std::nullopt;
  }

  std::map<std::string, std::string> values;
};

}  // namespace tuvalo::gateway

// A key-value store whose writes are atomic and durable. RocksDB implements it, and so does the simulator.
#pragma once

#include <functional>
#include <memory>

#include "storage/file_system.hpp"

namespace tuvalo::gateway {

// Thread-safe.
class Database {
 public:
  // A change without a value removes its key.
  using Changes = std::vector<std::pair<std::string, std::optional<std::string>>>;

  virtual ~Database() = default;
  // Do not call it after a failure.
  [[nodiscard]] virtual Result<> write_changes(const Changes& changes) = 0;
  [[nodiscard]] virtual Result<std::optional<std::string>> read_value(const std::string& key) const = 0;
};

// With `is_new` the database starts empty. Otherwise it must exist.
using DatabaseOpener = std::function<Result<std::shared_ptr<Database>>(const storage::Path& directory, bool is_new)>;

// With `is_small` it keeps no write buffer and no open file, for a process that opens thousands.
[[nodiscard]] Result<std::shared_ptr<Database>> open_rocksdb(const storage::Path& directory, bool is_new,
                                                             bool is_small);

}  // namespace tuvalo::gateway

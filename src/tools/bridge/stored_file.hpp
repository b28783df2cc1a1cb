// A value in one file of the data directory, with a format version and a checksum. A write is atomic and durable.
#pragma once

#include "storage/file_system.hpp"
#include "util/codec.hpp"

namespace tuvalo::bridge {

template <class T>
[[nodiscard]] Result<T> to_result(storage::StorageResult<T> result) {
  return std::move(result).map_error([](const storage::StorageError& error) { return Error{error.message}; });
}

// Returns nothing if there is no such file.
[[nodiscard]] Result<std::optional<Bytes>> read_stored_bytes(const storage::Path& path);
[[nodiscard]] Result<> write_stored_bytes(const storage::Path& path, ByteView payload);

// Returns T() if there is no such file.
template <class T>
[[nodiscard]] Result<T> read_stored_value(const storage::Path& path) {
  const std::optional<Bytes> payload = TUVALO_TRY(read_stored_bytes(path));
  return payload ? decode<T>(*payload) : T();
}

}  // namespace tuvalo::bridge

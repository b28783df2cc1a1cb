// Errors of stored data. The kind tells the caller whether to continue, repair from peers or stop.
#pragma once

#include "util/result.hpp"

namespace tuvalo::storage {

enum class ErrorKind : uint8_t {
  missing,  // never written, or pruned
  damaged,  // written, but it fails its checksum: fetch it again from a peer
  fatal,    // a failed write or sync, an unknown format version or a wrong storage key: stop the node with the message
};

// Converts to Error, so TUVALO_TRY passes it on in functions that return a plain Result.
struct StorageError : Error {
  ErrorKind kind = ErrorKind::fatal;
};

template <class T = void>
using StorageResult = Result<T, StorageError>;

template <class... Args>
[[nodiscard]] tl::unexpected<StorageError> make_storage_error(ErrorKind kind, fmt::format_string<Args...> format,
                                                              Args&&... args) {
  return tl::unexpected(StorageError{{fmt::format(format, std::forward<Args>(args)...)}, kind});
}

template <class T>
bool has_error(const StorageResult<T>& result, ErrorKind kind) {
  return !result && result.error().kind == kind;
}

}  // namespace tuvalo::storage

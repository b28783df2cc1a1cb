#include "launch/text_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <memory>

namespace tuvalo::launch {
namespace {

using FilePointer = std::unique_ptr<FILE, int (*)(FILE*)>;

Result<> sync_directory(const Path& directory) {
  const FilePointer file(fopen(directory.c_str(), "re"), fclose);
  if (file && fsync(fileno(file.get())) == 0) return {};
  return make_error("cannot sync the directory {}: {}", directory.string(), std::strerror(errno));
}

// A new directory survives a power loss only once its parent is synced.
Result<> create_synced_directory(const Path& directory) {
  std::error_code error;
  if (std::filesystem::is_directory(directory, error)) return {};
  TUVALO_TRY(create_synced_directory(directory.parent_path()));
  std::filesystem::create_directory(directory, error);
  if (error) return make_error("cannot create the directory {}: {}", directory.string(), error.message());
  return sync_directory(directory.parent_path());
}

bool rename_file(const char* from, const char* to, unsigned flags) {
  if (renameat2(AT_FDCWD, from, AT_FDCWD, to, flags) == 0) return true;
  // Some file systems, such as NFS, lack RENAME_NOREPLACE. link() never overwrites either.
  return errno == EINVAL && flags == RENAME_NOREPLACE && link(from, to) == 0 && unlink(from) == 0;
}

// Writes a temporary file, then renames it with `rename_flags`, so that a reader never sees a part.
Result<> write_text_file(const Path& path, std::string_view text, FileAccess access, unsigned rename_flags) {
  const Path directory = std::filesystem::absolute(path).parent_path();
  TUVALO_TRY(create_synced_directory(directory));

  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_error("cannot write {}: {}", path.string(), std::strerror(errno));
  const FilePointer file(fdopen(descriptor, "w"), fclose);
  if (!file || fchmod(descriptor, access == FileAccess::owner_only ? 0600 : 0644) != 0 ||
      fwrite(text.data(), 1, text.size(), file.get()) != text.size() || fflush(file.get()) != 0 ||
      fsync(descriptor) != 0 || !rename_file(temporary_path.c_str(), path.c_str(), rename_flags)) {
    const std::string cause = std::strerror(errno);
    unlink(temporary_path.c_str());
    return make_error("cannot write {}: {}", path.string(), cause);
  }
  return sync_directory(directory);
}

}  // namespace

Result<std::string> read_text_file(const Path& path, FileAccess access) {
  const FilePointer file(fopen(path.c_str(), "re"), fclose);
  struct stat status{};
  if (!file || fstat(fileno(file.get()), &status) != 0) {
    return make_error("cannot read {}: {}", path.string(), std::strerror(errno));
  }
  if (access == FileAccess::owner_only && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error("{0} holds a secret, but other users can access it (mode {1:o}); run: chmod 600 {0}",
                      path.string(), status.st_mode & ACCESSPERMS);
  }

  constexpr size_t max_size = size_t{16} << 20;
  std::string text;
  std::array<char, 16'384> buffer{};
  while (feof(file.get()) == 0) {
    text.append(buffer.data(), fread(buffer.data(), 1, buffer.size(), file.get()));
    if (ferror(file.get()) != 0) return make_error("cannot read {}: {}", path.string(), std::strerror(errno));
    if (text.size() > max_size) return make_error("{} is larger than {} bytes", path.string(), max_size);
  }
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  return text;
}

Result<> create_text_file(const Path& path, std::string_view text, FileAccess access) {
  return write_text_file(path, text, access, RENAME_NOREPLACE);
}

Result<> replace_text_file(const Path& path, std::string_view text, FileAccess access) {
  return write_text_file(path, text, access, 0);
}

}  // namespace tuvalo::launch

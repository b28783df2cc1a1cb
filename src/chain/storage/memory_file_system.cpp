#include "storage/memory_file_system.hpp"

#include <map>
#include <mutex>
#include <random>

#include "util/assert.hpp"

namespace tuvalo::storage {
namespace {

constexpr size_t sector_size = 512;

struct Inode {
  Bytes contents;
  size_t synced_size = 0;
  // For each write of a sector since the last sync: its offset and its contents before. Empty stands for zeros.
  std::vector<std::pair<size_t, Bytes>> earlier_sectors;
  std::map<size_t, Bytes> stale_sectors;  // by offset: what the disk holds of sectors that no sync will write

  void write(uint64_t offset, ByteView bytes) {
    const size_t old_size = contents.size();
    if (old_size < offset + bytes.size()) contents.resize(offset + bytes.size());
    for (size_t start = offset - offset % sector_size; start < offset + bytes.size(); start += sector_size) {
      if (auto stale = stale_sectors.extract(start)) earlier_sectors.emplace_back(start, std::move(stale.mapped()));
      earlier_sectors.emplace_back(start, Bytes(contents.begin() + std::min(start, old_size),
                                                contents.begin() + std::min(start + sector_size, old_size)));
    }
    std::ranges::copy(bytes, contents.begin() + offset);
  }

  void sync() {
    earlier_sectors.clear();
    synced_size = contents.size();
  }

  void lose_power(std::mt19937_64& random) {
    const uint64_t loss_percent = std::array{0, 5, 50, 100}[random() % 4];
    std::map<size_t, std::vector<Bytes>> sector_versions;
    for (auto& [start, version] : earlier_sectors) sector_versions[start].push_back(std::move(version));
    for (auto& [start, versions] : sector_versions) {
      if (random() % 100 >= loss_percent) continue;
      Bytes& version = versions[loss_percent == 100 ? 0 : random() % versions.size()];
      version.resize(std::min(sector_size, contents.size() - start));
      std::ranges::copy(version, contents.begin() + start);
    }
    for (auto& [start, version] : std::exchange(stale_sectors, {})) {
      version.resize(std::min(sector_size, contents.size() - start));
      std::ranges::copy(version, contents.begin() + start);
    }
    if (random() % 100 < loss_percent) contents.resize(synced_size + random() % (contents.size() - synced_size + 1));
    sync();
  }
};
using InodePtr = std::shared_ptr<Inode>;
using Entries = std::map<std::string, InodePtr>;

struct Directory {
  Entries entries;
  std::vector<Entries> earlier_entries;  // before each change since the last sync
  bool is_locked = false;

  Entries& change_entries() {
    earlier_entries.push_back(entries);
    return entries;
  }
};

std::string get_directory_key(const Path& directory) { return (directory / "").lexically_normal().string(); }

}  // namespace

struct MemoryFileSystem::Disk {
  std::mutex mutex;
  std::map<std::string, Directory> directories{{"", {}}, {"/", {}}};
  uint64_t boot_count = 0;
  std::optional<uint64_t> capacity_bytes;
  std::optional<uint64_t> remaining_sync_count;
  uint64_t read_byte_count = 0;

  StorageResult<Directory*> find_directory(const Path& path, ErrorKind kind = ErrorKind::fatal) {
    const auto found = directories.find(get_directory_key(path));
    if (found == directories.end()) return make_storage_error(kind, "cannot open {}: no such directory", path.string());
    return &found->second;
  }

  std::vector<std::pair<Path, InodePtr>> list_files() const {
    std::vector<std::pair<Path, InodePtr>> files;
    for (const auto& [key, directory] : directories) {
      for (const auto& [name, inode] : directory.entries) files.emplace_back(key + name, inode);
    }
    std::ranges::sort(files);
    return files;
  }

  uint64_t count_used_bytes() const {
    uint64_t byte_count = 0;
    for (const auto& [key, directory] : directories) {
      for (const auto& [name, inode] : directory.entries) byte_count += inode->contents.size();
    }
    return byte_count;
  }

  StorageResult<> count_sync(const Path& path) {
    if (!remaining_sync_count) return {};
    if (*remaining_sync_count == 0) {
      return make_storage_error(ErrorKind::fatal, "cannot sync {}: Input/output error", path.string());
    }
    --*remaining_sync_count;
    return {};
  }
};

namespace {

using DiskPtr = std::shared_ptr<MemoryFileSystem::Disk>;

class MemoryFile final : public File {
 public:
  MemoryFile(DiskPtr disk, InodePtr inode, Path path)
      : disk_(std::move(disk)), inode_(std::move(inode)), path_(std::move(path)), boot_count_(disk_->boot_count) {}

  StorageResult<> read(uint64_t offset, MutableByteView output) override {
    const std::lock_guard lock(disk_->mutex);
    if (output.empty()) return {};
    if (offset > inode_->contents.size() || output.size() > inode_->contents.size() - offset) {
      return make_storage_error(ErrorKind::damaged, "{} is damaged: it ends before offset {}", path_.string(),
                                offset + output.size());
    }
    std::copy_n(inode_->contents.begin() + offset, output.size(), output.begin());
    disk_->read_byte_count += output.size();
    return {};
  }

  StorageResult<> write(uint64_t offset, ByteView bytes) override {
    const std::lock_guard lock(disk_->mutex);
    TUVALO_TRY(check_usable());
    if (bytes.empty()) return {};
    const uint64_t growth =
        std::max<uint64_t>(offset + bytes.size(), inode_->contents.size()) - inode_->contents.size();
    if (growth > 0 && disk_->capacity_bytes && disk_->count_used_bytes() + growth > *disk_->capacity_bytes) {
      return make_storage_error(ErrorKind::fatal, "cannot write {}: No space left on device", path_.string());
    }
    inode_->write(offset, bytes);
    return {};
  }

  void start_writeback(uint64_t /*offset*/, uint64_t /*size*/) override {}

  StorageResult<> sync() override {
    const std::lock_guard lock(disk_->mutex);
    TUVALO_TRY(check_usable());
    if (sync_result_) sync_result_ = disk_->count_sync(path_);
    if (sync_result_) inode_->sync();
    return sync_result_;
  }

  StorageResult<uint64_t> get_size() override {
    const std::lock_guard lock(disk_->mutex);
    return inode_->contents.size();
  }

  bool is_at_path() override {
    const std::lock_guard lock(disk_->mutex);
    const Entries& entries = disk_->find_directory(path_.parent_path()).value()->entries;
    const auto found = entries.find(path_.filename());
    return found != entries.end() && found->second == inode_;
  }

 private:
  StorageResult<> check_usable() const {
    if (boot_count_ == disk_->boot_count) return {};
    return make_storage_error(ErrorKind::fatal, "cannot write {}: it was opened before a power loss", path_.string());
  }

  DiskPtr disk_;
  InodePtr inode_;
  Path path_;
  uint64_t boot_count_;
  StorageResult<> sync_result_;
};

class MemoryLock final : public DirectoryLock {
 public:
  MemoryLock(DiskPtr disk, Directory& directory)
      : disk_(std::move(disk)), directory_(directory), boot_count_(disk_->boot_count) {}
  ~MemoryLock() override {
    const std::lock_guard lock(disk_->mutex);
    if (boot_count_ == disk_->boot_count) directory_.is_locked = false;
  }

 private:
  DiskPtr disk_;
  Directory& directory_;
  uint64_t boot_count_;
};

}  // namespace

MemoryFileSystem::MemoryFileSystem() : disk_(std::make_shared<Disk>()) {}
MemoryFileSystem::~MemoryFileSystem() = default;

StorageResult<FilePtr> MemoryFileSystem::open_file(const Path& path, OpenMode mode) {
  const std::lock_guard lock(disk_->mutex);
  const bool must_exist = mode == OpenMode::existing || mode == OpenMode::read_only;
  Directory* directory =
      TUVALO_TRY(disk_->find_directory(path.parent_path(), must_exist ? ErrorKind::missing : ErrorKind::fatal));
  const std::string name = path.filename();
  if (!directory->entries.contains(name)) {
    if (must_exist) return make_storage_error(ErrorKind::missing, "cannot open {}: no such file", path.string());
    directory->change_entries()[name] = std::make_shared<Inode>();
  }
  const InodePtr& inode = directory->entries.at(name);
  if (mode == OpenMode::truncate) *inode = {};
  return std::make_shared<MemoryFile>(disk_, inode, path);
}

StorageResult<> MemoryFileSystem::create_directory(const Path& directory) {
  const std::lock_guard lock(disk_->mutex);
  Path prefix;
  for (const Path& component : directory) disk_->directories[get_directory_key(prefix /= component)];
  return {};
}

StorageResult<std::vector<std::string>> MemoryFileSystem::list_directory(const Path& directory) {
  const std::lock_guard lock(disk_->mutex);
  const Directory* found = TUVALO_TRY(disk_->find_directory(directory, ErrorKind::missing));
  std::vector<std::string> names;
  names.reserve(found->entries.size());
  for (const auto& [name, inode] : found->entries) names.push_back(name);
  return names;
}

StorageResult<> MemoryFileSystem::sync_directory(const Path& directory) {
  const std::lock_guard lock(disk_->mutex);
  Directory* found = TUVALO_TRY(disk_->find_directory(directory));
  TUVALO_TRY(disk_->count_sync(directory));
  found->earlier_entries.clear();
  return {};
}

StorageResult<> MemoryFileSystem::rename_file(const Path& from, const Path& to) {
  TUVALO_ASSERT(from.parent_path() == to.parent_path() && from != to);
  const std::lock_guard lock(disk_->mutex);
  Directory* directory = TUVALO_TRY(disk_->find_directory(from.parent_path()));
  if (!directory->entries.contains(from.filename())) {
    return make_storage_error(ErrorKind::fatal, "cannot rename {}: no such file", from.string());
  }
  Entries& entries = directory->change_entries();
  entries[to.filename()] = entries.at(from.filename());
  entries.erase(from.filename());
  return {};
}

StorageResult<> MemoryFileSystem::remove_file(const Path& path) {
  const std::lock_guard lock(disk_->mutex);
  const auto directory = disk_->find_directory(path.parent_path());
  if (directory && (*directory)->entries.contains(path.filename()))
    (*directory)->change_entries().erase(path.filename());
  return {};
}

StorageResult<std::unique_ptr<DirectoryLock>> MemoryFileSystem::lock_directory(const Path& directory) {
  TUVALO_TRY(create_directory(directory));
  const std::lock_guard lock(disk_->mutex);
  Directory* found = TUVALO_TRY(disk_->find_directory(directory));
  if (found->is_locked) return make_storage_error(ErrorKind::fatal, "data directory {} is in use", directory.string());
  found->is_locked = true;
  return std::make_unique<MemoryLock>(disk_, *found);
}

void MemoryFileSystem::lose_power(uint64_t seed) {
  const std::lock_guard lock(disk_->mutex);
  std::mt19937_64 random(seed);
  ++disk_->boot_count;
  for (auto& [key, directory] : disk_->directories) {
    const size_t kept_count = random() % (directory.earlier_entries.size() + 1);
    if (kept_count < directory.earlier_entries.size()) directory.entries = directory.earlier_entries[kept_count];
    directory.earlier_entries.clear();
    directory.is_locked = false;
    for (auto& [name, inode] : directory.entries) inode->lose_power(random);
  }
}

std::optional<Path> MemoryFileSystem::flip_random_bit(uint64_t seed, std::string_view path_prefix) {
  const std::lock_guard lock(disk_->mutex);
  std::mt19937_64 random(seed);
  auto files = disk_->list_files();
  std::erase_if(files, [&](const auto& file) {
    return file.second->contents.empty() || !file.first.string().starts_with(path_prefix);
  });
  if (files.empty()) return std::nullopt;
  const auto& [path, inode] = files[random() % files.size()];
  const uint64_t bit_index = random() % (inode->contents.size() * 8);
  inode->contents[bit_index / 8] ^= 1U << (bit_index % 8);
  return path;
}

void MemoryFileSystem::set_capacity_bytes(uint64_t capacity_bytes) {
  const std::lock_guard lock(disk_->mutex);
  disk_->capacity_bytes = capacity_bytes;
}

void MemoryFileSystem::fail_syncs_after(std::optional<uint64_t> sync_count) {
  const std::lock_guard lock(disk_->mutex);
  disk_->remaining_sync_count = sync_count;
}

void MemoryFileSystem::mark_unsynced_sectors_clean() {
  const std::lock_guard lock(disk_->mutex);
  for (const auto& [path, inode] : disk_->list_files()) {
    for (auto& [start, version] : std::exchange(inode->earlier_sectors, {}))
      inode->stale_sectors.emplace(start, std::move(version));
  }
}

std::unique_ptr<MemoryFileSystem> MemoryFileSystem::copy_disk() const {
  const std::lock_guard lock(disk_->mutex);
  auto copy = std::make_unique<MemoryFileSystem>();
  for (const auto& [key, directory] : disk_->directories) {
    Entries& entries = copy->disk_->directories[key].entries;
    for (const auto& [name, inode] : directory.entries) {
      entries[name] = std::make_shared<Inode>(Inode{inode->contents, inode->contents.size()});
    }
  }
  return copy;
}

uint64_t MemoryFileSystem::get_used_bytes() const {
  const std::lock_guard lock(disk_->mutex);
  return disk_->count_used_bytes();
}

uint64_t MemoryFileSystem::get_read_byte_count() const {
  const std::lock_guard lock(disk_->mutex);
  return disk_->read_byte_count;
}

std::vector<Path> MemoryFileSystem::get_paths() const {
  const std::lock_guard lock(disk_->mutex);
  std::vector<Path> paths;
  for (const auto& [path, inode] : disk_->list_files()) paths.push_back(path);
  return paths;
}

}  // namespace tuvalo::storage

#include "segments/segment_archive.hpp"

#include <thread>

#include "crypto/random.hpp"
#include "storage/format.hpp"

namespace tuvalo::segments {
namespace {

using protocol::Height;
using storage::ErrorKind;
using storage::OpenMode;
using storage::Path;

std::string remove_trailing_slashes(std::string text) {
  while (text.size() > 1 && text.ends_with('/')) text.pop_back();
  return text;
}

StorageResult<Bytes> read_segment_file(storage::FileSystem& file_system, const std::string& path) {
  const storage::FilePtr file = TUVALO_TRY(file_system.open_file(path, OpenMode::read_only));
  const uint64_t size = TUVALO_TRY(file->get_size());
  if (size > max_segment_bytes)
    return make_storage_error(ErrorKind::damaged, "{} is damaged: it exceeds {} bytes", path, max_segment_bytes);
  Bytes bytes(size);
  TUVALO_TRY(file->read(0, bytes));
  return bytes;
}

StorageResult<> write_segment_file(storage::FileSystem& file_system, const Path& path, ByteView bytes) {
  const Path directory = path.parent_path();
  TUVALO_TRY(file_system.sync_directory(directory.parent_path()));
  TUVALO_TRY(file_system.create_directory(directory));
  file_system.make_public(directory);
  // With a shared name, one writer could alter a file that another has already renamed.
  const Path temporary_path = directory / (to_hex(crypto::get_system_random().generate_bytes<8>()) + ".tmp");
  const auto write_and_rename = [&]() -> StorageResult<> {
    const storage::FilePtr file = TUVALO_TRY(file_system.open_file(temporary_path, OpenMode::truncate));
    TUVALO_TRY(file->write(0, bytes));
    file_system.make_public(temporary_path);
    TUVALO_TRY(file->sync());
    return file_system.rename_file(temporary_path, path);
  };
  if (StorageResult<> written = write_and_rename(); !written) {
    std::ignore = file_system.remove_file(temporary_path);
    return written;
  }
  return file_system.sync_directory(directory);
}

}  // namespace

template <class Value>
StorageResult<Value> SegmentArchive::run_detached(std::function<StorageResult<Value>()> access, Duration timeout) {
  constexpr Duration stop_poll_interval = 100ms;
  if (!stop_token_.stop_requested() &&
      (!last_access_.valid() || last_access_.wait_for(0s) == std::future_status::ready)) {
    const auto result = std::make_shared<std::optional<StorageResult<Value>>>();
    std::packaged_task<void()> task([result, access = std::move(access)] { *result = access(); });
    last_access_ = task.get_future();
    std::thread(std::move(task)).detach();
    for (Duration remaining = timeout; remaining > 0us && !stop_token_.stop_requested();
         remaining -= stop_poll_interval) {
      if (last_access_.wait_for(std::min(remaining, stop_poll_interval)) == std::future_status::ready)
        return std::move(**result);
    }
  }
  if (stop_token_.stop_requested()) return make_storage_error(ErrorKind::fatal, "this node is stopping");
  return make_storage_error(ErrorKind::fatal, "{} has not answered within {} ms", name_, timeout / 1ms);
}

template <class Value>
StorageResult<Value> SegmentArchive::access_directory(
    std::function<StorageResult<Value>(storage::FileSystem&)> access) {
  return run_detached<Value>([access = std::move(access), file_system = file_system_] { return access(*file_system); },
                             timeout_);
}

SegmentArchive::SegmentArchive(storage::FileSystem& file_system, const ArchiveLocation& location, Duration timeout)
    : name_(remove_trailing_slashes(location.url.empty() ? location.directory.string() : location.url)),
      first_group_(get_group(location.first_height)),
      timeout_(timeout) {
  if (location.url.empty()) {
    file_system_ = &file_system;
    return;
  }
  const auto client = std::make_shared<net::HttpClient>(name_, net::HttpClientOptions{timeout, max_segment_bytes});
  transport_ = [client](std::string_view method, std::string_view target, std::string_view body) {
    return client->send_request(method, target, body);
  };
}

SegmentArchive::SegmentArchive(std::string url, api::ApiClient::Transport transport)
    : name_(std::move(url)), transport_(std::move(transport)) {}

std::string SegmentArchive::get_path(Height first_height) const {
  return name_ + "/" + format_segment_path(first_height);
}

StorageResult<Bytes> SegmentArchive::read_file(Height first_height) {
  const std::string path = get_path(first_height);
  if (is_directory())
    return access_directory<Bytes>([path](auto& file_system) { return read_segment_file(file_system, path); });
  const auto fetch_file = [path, first_height, transport = transport_]() -> StorageResult<Bytes> {
    const Result<net::HttpResponse> response = transport("GET", "/" + format_segment_path(first_height), {});
    if (!response) return make_storage_error(ErrorKind::fatal, "cannot read {}: {}", path, response.error().message);
    if (response->status == 200) return Bytes(response->body.begin(), response->body.end());
    return make_storage_error(response->status == 404 ? ErrorKind::missing : ErrorKind::fatal, "{} returned status {}",
                              path, response->status);
  };
  // The transport has its own timeout.
  return stop_token_.stop_possible() ? run_detached<Bytes>(fetch_file, Duration::max()) : fetch_file();
}

StorageResult<Segment> SegmentArchive::read_segment(const protocol::ChainId& chain_id, Height first_height) {
  const std::string path = get_path(first_height);
  const Bytes bytes = TUVALO_TRY(read_file(first_height));
  Segment segment = TUVALO_TRY(decode_segment(bytes, path));
  if (segment.chain_id != chain_id) {
    return make_storage_error(ErrorKind::fatal, "{} is of chain {}, expected {}", path, to_hex(segment.chain_id),
                              to_hex(chain_id));
  }
  if (segment.get_first_header().height != first_height) {
    return make_storage_error(ErrorKind::damaged, "{} is damaged: it starts at height {}", path,
                              segment.get_first_header().height);
  }
  return segment;
}

StorageResult<std::optional<Height>> SegmentArchive::find_later_segment(Height height) {
  constexpr uint64_t max_group_distance = uint64_t{1} << 24;
  if (!is_directory()) {
    for (uint64_t distance = 1; distance <= max_group_distance; distance += 1 + distance / 64) {
      const Height first_height = get_first_height(get_group(height) + distance);
      const StorageResult<Bytes> file = read_file(first_height);
      if (file) return first_height;
      if (!has_error(file, ErrorKind::missing)) return tl::unexpected(file.error());
    }
    return std::nullopt;
  }
  for (uint64_t distance = 0; distance <= max_group_distance;
       distance += heights_per_directory / storage::group_height_count) {
    const Path directory = Path(get_path(get_first_height(get_group(height) + distance))).parent_path();
    StorageResult<std::vector<std::string>> listing = file_system_->list_directory(directory);
    if (has_error(listing, ErrorKind::missing)) continue;
    const std::vector<std::string> names = TUVALO_TRY(std::move(listing));
    for (const std::string& name : names) {
      const std::optional<Height> first_height = parse_segment_path((directory.filename() / name).string());
      if (first_height > height) return first_height;
    }
  }
  return std::nullopt;
}

StorageResult<> SegmentArchive::write_segment(Segment segment) {
  const Path path = get_path(segment.get_first_header().height);
  return access_directory<void>([path, bytes = encode_segment(std::move(segment))](auto& file_system) {
    return write_segment_file(file_system, path, bytes);
  });
}

StorageResult<> SegmentArchive::sync_segment(Height first_height) {
  return access_directory<void>(
      [path = Path(get_path(first_height))](storage::FileSystem& file_system) -> StorageResult<> {
        const storage::FilePtr file = TUVALO_TRY(file_system.open_file(path, OpenMode::read_only));
        TUVALO_TRY(file->sync());
        file->drop_cache(max_segment_bytes);
        TUVALO_TRY(file_system.sync_directory(path.parent_path()));
        return file_system.sync_directory(path.parent_path().parent_path());
      });
}

std::optional<SegmentHeader> SegmentArchive::read_header(Height first_height) {
  const auto header = access_directory<SegmentHeader>(
      [path = get_path(first_height)](storage::FileSystem& file_system) -> StorageResult<SegmentHeader> {
        const storage::FilePtr file = TUVALO_TRY(file_system.open_file(path, OpenMode::read_only));
        Bytes bytes = encode(SegmentHeader());
        TUVALO_TRY(file->read(storage::frame_header_size, bytes));
        return Decoder(bytes).read<SegmentHeader>();
      });
  return header ? std::optional(*header) : std::nullopt;
}

std::vector<SegmentArchive> open_archives(std::span<const ArchiveLocation> locations) {
  std::vector<SegmentArchive> archives;
  for (const ArchiveLocation& location : locations) archives.emplace_back(storage::get_posix_file_system(), location);
  return archives;
}

}  // namespace tuvalo::segments

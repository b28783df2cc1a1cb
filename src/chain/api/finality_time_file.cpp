#include "api/finality_time_file.hpp"

#include <fstream>

#include "storage/format.hpp"

namespace tuvalo::api {
namespace {

struct Record {
  Bytes boot_id;
  int64_t time_us = 0;
  TUVALO_FIELDS(boot_id, time_us)
};

}  // namespace

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

FinalityTimeFile::FinalityTimeFile(storage::FileSystem& file_system, const storage::Path& directory,
                                   std::string boot_id)
    : file_system_(file_system), path_(directory / "finality-time"), boot_id_(std::move(boot_id)) {
  if (boot_id_.empty()) return;
  const auto payload = storage::read_framed_file(file_system_, storage::FrameType::finality_time, path_);
  const Result<Record> record = decode<Record>(payload.value_or(Bytes()));
  if (record && to_text(record->boot_id) == boot_id_) inherited_time_ = Instant(Duration(record->time_us));
}

void FinalityTimeFile::save_time(Instant time) {
  if (boot_id_.empty()) return;
  const Record record{Bytes(boot_id_.begin(), boot_id_.end()), time.time_since_epoch().count()};
  const Bytes frame = storage::make_frame(storage::FrameType::finality_time, encode(record));
  if (const auto file = file_system_.open_file(path_, storage::OpenMode::create))
    std::ignore = (*file)->write(0, frame);
}

}  // namespace tuvalo::api

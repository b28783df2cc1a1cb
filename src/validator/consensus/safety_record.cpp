#include "consensus/safety_record.hpp"

namespace tuvalo::consensus {

constexpr uint8_t record_format_version = 2;

namespace {

struct StoredRecord {
  SafetyRecord record;

  void decode_from(Decoder& decoder) {
    decoder.set_format_version(decoder.read<uint8_t>());
    decoder.read(record);
  }
};

}  // namespace

Bytes encode_safety_record(const SafetyRecord& record) { return encode(record_format_version, record); }

Result<SafetyRecord> decode_safety_record(ByteView bytes) {
  if (bytes.empty()) return make_error("the safety record is empty");
  if (bytes[0] == 0 || bytes[0] > record_format_version) {
    return make_error("the safety record has format version {}, expected 1 to {}", bytes[0], record_format_version);
  }
  Result<SafetyRecord> record =
      decode<StoredRecord>(bytes).map([](const StoredRecord& stored) { return stored.record; });
  if (!record) return make_error("the safety record has a {}", record.error().message);
  return record;
}

bool RecordRevisions::try_start_write() {
  if (written_ != synced_ || changed_ == written_) return false;
  written_ = changed_;
  return true;
}

}  // namespace tuvalo::consensus

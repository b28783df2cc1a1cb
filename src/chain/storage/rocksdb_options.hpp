// The options of a RocksDB database with random keys. A library that includes this header links RocksDB itself.
#pragma once

#include <rocksdb/options.h>

namespace tuvalo::storage {

inline rocksdb::Options make_rocksdb_options() {
  // RocksDB's own text log aborts the process at the line after one that it failed to write.
  class SilentLogger final : public rocksdb::Logger {
   public:
    using Logger::Logv;
    void Logv(const char* /*format*/, va_list /*arguments*/) override {}
  };

  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = 32 << 20;
  options.max_open_files = 512;
  options.info_log = std::make_shared<SilentLogger>();
  options.level_compaction_dynamic_level_bytes = true;
  return options;
}

}  // namespace tuvalo::storage

// Lets one process have thousands of RocksDB databases, which would otherwise each hold 7 or more file descriptors and
// 5 MB of preallocated disk.
#pragma once

namespace rocksdb {
class Env;
}

namespace tuvalo::gateway {

// It opens a file for each read, and from a write until the next sync. Its locks exclude only this process, so the
// caller must keep other processes out of a database's directory.
rocksdb::Env& get_transient_file_environment();

}  // namespace tuvalo::gateway

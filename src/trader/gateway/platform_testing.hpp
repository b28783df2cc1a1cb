// A Platform with the system's clock and disks, a temporary directory and no observer.
#pragma once

#include "gateway/platform.hpp"
#include "net/system_runtime.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {

struct TestPlatform {
  net::SystemRuntime runtime;
  storage::TemporaryDirectory directory;
  Platform platform{runtime.get_clock(),
                    {},
                    crypto::get_system_random(),
                    storage::get_posix_file_system(),
                    [](const storage::Path& path, bool is_new) { return open_rocksdb(path, is_new, false); },
                    {}};
};

}  // namespace tuvalo::gateway

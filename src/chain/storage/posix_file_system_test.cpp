#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

// Reads `path` on a new thread, whose `system_call` fails with `error_code`.
StorageResult<Bytes> read_with_fault(const Path& path, uint32_t system_call, uint32_t error_code) {
  return std::async(std::launch::async,
                    [&] {
                      std::array instructions{
                          sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                          sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
                          sock_filter BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_code),
                          sock_filter BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
                      const sock_fprog program{instructions.size(), instructions.data()};
                      EXPECT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
                      EXPECT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
                      return get_posix_file_system().read_file(path);
                    })
      .get();
}

TEST(PosixFileSystem, ACorruptInodeOrSectorIsDamageAndADeniedAccessIsFatal) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "file";
  require_value(get_posix_file_system().replace_file(path, Bytes{1}));
  for (const uint32_t system_call : {SYS_openat, SYS_pread64}) {
    for (const uint32_t error_code : {EIO, EUCLEAN, EBADMSG})
      EXPECT_TRUE(has_error(read_with_fault(path, system_call, error_code), ErrorKind::damaged)) << error_code;
    EXPECT_TRUE(has_error(read_with_fault(path, system_call, EACCES), ErrorKind::fatal));
  }
}

TEST(PosixFileSystem, APublicDirectoryIsWritableByTheGroupThatSharesItsParent) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  FileSystem& file_system = get_posix_file_system();
  for (const auto mode : {perms{0755}, perms{02775}}) {
    const Path parent = directory.get_path() / std::to_string(static_cast<int>(mode));
    require_value(file_system.create_directory(parent));
    permissions(parent, mode);
    require_value(file_system.create_directory(parent / "child"));
    for (const Path& path : {parent, parent / "child"}) {
      file_system.make_public(path);
      EXPECT_EQ(status(path).permissions(), mode);
    }
  }
}

}  // namespace
}  // namespace tuvalo::storage

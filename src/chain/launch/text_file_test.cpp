#include "launch/text_file.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "storage/storage_testing.hpp"

namespace tuvalo::launch {
namespace {

// From now on the calling thread gets the answer of a file system without RENAME_NOREPLACE.
bool fail_renameat2_with_einval() {
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_renameat2, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(TextFileTest, CreatesOnceOnFileSystemWithoutRenameNoreplace) {
  const storage::TemporaryDirectory directory;
  const Path path = directory.get_path() / "key";
  std::thread([&] {
    if (!fail_renameat2_with_einval()) GTEST_SKIP() << "the kernel refuses a seccomp filter";
    EXPECT_TRUE(create_text_file(path, "first"));
    EXPECT_FALSE(create_text_file(path, "second"));
    EXPECT_EQ(read_text_file(path).value_or(""), "first");
    EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
  }).join();
}

}  // namespace
}  // namespace tuvalo::launch

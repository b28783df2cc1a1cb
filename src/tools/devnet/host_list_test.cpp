#include "devnet/host_list.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::devnet {
namespace {

using testing::HasSubstr;

Result<HostList> parse_host_list(std::string_view text) {
  const storage::TemporaryDirectory directory;
  TUVALO_TRY(launch::create_text_file(directory.get_path() / "hosts", text));
  return read_host_list(directory.get_path() / "hosts");
}

TEST(HostListTest, ReadsRolesAndIgnoresCommentsAndCase) {
  EXPECT_EQ(
      parse_host_list("\xEF\xBB\xBFNode0\r\n\r\n# comment\nfd00::1 Observer validator # both\nc verifier verifier")
          .value(),
      (HostList{{Role::validator, {"node0", "fd00::1"}}, {Role::verifier, {"c", "c"}}, {Role::observer, {"fd00::1"}}}));
}

TEST(HostListTest, NamesTheLineOfAnError) {
  EXPECT_THAT(parse_host_list("a\nb validators").error().message, HasSubstr("hosts:2: unknown role \"validators\""));
  EXPECT_THAT(parse_host_list("a:7400").error().message, HasSubstr("hosts:1: \"a:7400\" is not a host name"));
  EXPECT_THAT(parse_host_list("a observer").error().message, HasSubstr("lists no validator host"));
}

}  // namespace
}  // namespace tuvalo::devnet

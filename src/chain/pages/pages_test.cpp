#include "pages/pages.hpp"

#include <gmock/gmock.h>

namespace tuvalo::pages {
namespace {

using testing::HasSubstr;

TEST(PagesTest, ServesOnlyTheExplorerAndItsSharedFiles) {
  EXPECT_THAT(find_explorer_file("/").value().body, HasSubstr("explorer/main.js"));
  EXPECT_THAT(find_explorer_file("/common/style.css").value().content_type, HasSubstr("text/css"));
  for (const char* path : {"/trading/main.js", "/explorer/../trading/main.js", "/common/", "/v1/status", ""}) {
    EXPECT_FALSE(find_explorer_file(path)) << path;
  }
}

TEST(PagesTest, PolicyAllowsNoInlineCodeAndNoFraming) {
  const net::HttpResponse page = find_explorer_file("/").value();
  const std::string policy(net::find_header(page.headers, "Content-Security-Policy").value());
  EXPECT_THAT(policy, testing::AllOf(HasSubstr("default-src 'none'"), HasSubstr("frame-ancestors 'none'"),
                                     testing::Not(HasSubstr("unsafe"))));
}

}  // namespace
}  // namespace tuvalo::pages

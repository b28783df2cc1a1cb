#include <gmock/gmock.h>

#include <regex>

#include "harness/process.hpp"

namespace tuvalo::harness {
namespace {

TEST(DemoTest, ShowsPreconfirmationsFillsAndHistory) {
  const std::string output = run_tuvalo_to_success({"demo"});
  EXPECT_THAT(output, testing::HasSubstr("pre-confirmed after"));
  const std::string history = output.substr(output.find("viewer key"));
  const std::regex pattern("stealth address ([0-9a-f]{64})");
  std::set<std::string> addresses;
  for (auto match = std::sregex_iterator(output.begin(), output.end(), pattern); match != std::sregex_iterator();
       ++match) {
    addresses.insert(match->str(1));
    EXPECT_THAT(history, testing::HasSubstr(match->str(1).substr(0, 8)));
  }
  EXPECT_EQ(addresses.size(), 3);
}

}  // namespace
}  // namespace tuvalo::harness

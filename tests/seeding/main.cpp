// The entry point of every unit and simulator test program. It reseeds the randomness before each test.
#include <gmock/gmock.h>

#include <iostream>

#include "seeded_entropy.hpp"

namespace tuvalo {
namespace {

class SeedingListener final : public testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo& test) override {
    reseed_entropy(std::string(test.test_suite_name()) + "." + test.name());
  }

  void OnTestEnd(const testing::TestInfo& test) override {
    if (test.result()->Failed()) std::cout << "TUVALO_TEST_SEED=" << get_test_seed() << '\n';
  }
};

}  // namespace
}  // namespace tuvalo

int main(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  testing::UnitTest::GetInstance()->listeners().Append(new tuvalo::SeedingListener);
  return RUN_ALL_TESTS();
}

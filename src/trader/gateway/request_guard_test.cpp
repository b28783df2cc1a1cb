#include "gateway/request_guard.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <future>

namespace tuvalo::gateway {
namespace {

TEST(RequestGuardDeathTest, FailedHmacDoesNotAcceptSignatureOfZeros) {
  const net::HttpRequest request{.raw_query = "a=1&signature=" + std::string(64, '0')};
  const auto check_without_provider = [&] {
    EVP_set_default_properties(nullptr, "provider=absent");
    // Each thread looks up the algorithm once.
    return std::async(std::launch::async, [&] { return check_signature(request, {"key", "secret"}).has_value(); })
        .get();
  };
  EXPECT_FALSE(check_signature(request, {"key", "secret"}));
  EXPECT_DEATH(check_without_provider(), "HMAC");
}

}  // namespace
}  // namespace tuvalo::gateway

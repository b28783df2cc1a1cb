#include <gmock/gmock.h>

#include <fstream>

#include "net/paced_server_testing.hpp"
#include "net/trust_store.hpp"

namespace tuvalo::net {
namespace {

using testing::HasSubstr;

PacedServer::Handler reply_with(unsigned status, size_t body_bytes) {
  return [=](const std::string&) { return HttpResponse{.status = status, .body = std::string(body_bytes, 'x')}; };
}

TEST(HttpClientTest, ABodyMayTakeLongerThanTheTimeoutWhileItArrives) {
  const PacedServer server(250'000, reply_with(200, 1'000'000));
  EXPECT_EQ(HttpClient(server.get_url(), {.timeout = 3s}).get("/").value().body.size(), 1'000'000);
}

// The server waits 2 s before its header, and its body takes as long again.
TEST(HttpClientTest, EachStepOfARequestHasItsOwnTimeout) {
  const PacedServer server(500'000, [](const std::string& target) {
    std::this_thread::sleep_for(2s);
    return reply_with(200, 1'000'000)(target);
  });
  EXPECT_TRUE(HttpClient(server.get_url(), {.timeout = 3900ms, .max_duration = 100s}).get("/"));
}

TEST(HttpClientTest, ADrippingBodyALongRequestAndACancelledRequestFail) {
  const PacedServer dripping(100, reply_with(200, 1'000'000));
  EXPECT_THAT(HttpClient(dripping.get_url(), {.timeout = 200ms}).get("/").error().message, HasSubstr("timeout"));
  const PacedServer slow(30'000, reply_with(200, 1'000'000));
  EXPECT_THAT(HttpClient(slow.get_url(), {.timeout = 60s, .max_duration = 100ms}).get("/").error().message,
              HasSubstr("timeout"));
  HttpClient cancelled(slow.get_url(), {.timeout = 60s});
  cancelled.set_cancellation_check([] { return true; });
  EXPECT_THAT(cancelled.get("/").error().message, HasSubstr("cancelled"));
}

TEST(HttpClientTest, ABodyIsBoundedByDefaultAndThatOfAnErrorAlways) {
  const PacedServer large(SIZE_MAX, reply_with(200, (1 << 20) + 1));
  HttpClient client(large.get_url(), {.timeout = 60s});
  EXPECT_THAT(client.get("/").error().message, HasSubstr("exceeds its limit of 1048576 bytes"));
  EXPECT_TRUE(client.has_exceeded_body_limit());
  const PacedServer failing(SIZE_MAX, reply_with(500, 1 << 20));
  const HttpResponse response =
      HttpClient(failing.get_url(), {.timeout = 60s, .max_body_bytes = 8 << 20}).get("/").value();
  EXPECT_EQ(response.status, 500);
  EXPECT_EQ(response.body.size(), 0);
}

TEST(TrustStoreTest, FindsTheBundleOfAnotherDistributionUnlessTheEnvironmentNamesOne) {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  for (const char* variable : {"SSL_CERT_FILE", "SSL_CERT_DIR"}) unsetenv(variable);
  std::string root = std::filesystem::temp_directory_path() / "tuvalo-trust-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  EXPECT_EQ(find_certificate_bundle(root), std::nullopt);
  const std::filesystem::path bundle = root + "/etc/pki/tls/certs/ca-bundle.crt";
  create_directories(bundle.parent_path());
  std::ofstream(bundle) << "\n";
  EXPECT_EQ(find_certificate_bundle(root), bundle);
  setenv("SSL_CERT_FILE", "own.pem", 1);
  EXPECT_EQ(find_certificate_bundle(root), std::nullopt);
  unsetenv("SSL_CERT_FILE");
  // NOLINTEND(concurrency-mt-unsafe)
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace tuvalo::net

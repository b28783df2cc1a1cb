#include "net/tls.hpp"

#include <gtest/gtest.h>

namespace tuvalo::net {
namespace {

class TlsTest : public testing::Test {
 protected:
  void SetUp() override {
    Bytes flight;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const Bytes received = std::exchange(flight, {});
      ByteView input = received;
      ASSERT_TRUE(session->continue_handshake(input, flight));
    }
  }

  TlsSession client{TlsContext::make_client(std::nullopt), std::nullopt};
  TlsSession server{TlsContext::make_server(make_tls_identity({1}), false), std::nullopt};
  Bytes plaintext = Bytes(2 * TlsSession::max_record_bytes);
  std::optional<CloseCause> end;
};

TEST_F(TlsTest, UpdatesKeyAtRecordLimit) {
  constexpr size_t record_size = 5 + 1 + 1 + 16;  // The header, one byte, the content type and the tag.
  constexpr size_t expected_update_count = 2;
  size_t update_count = 0;
  for (uint64_t index = 0; index <= expected_update_count * TlsSession::max_records_per_key; ++index) {
    Bytes ciphertext;
    ASSERT_TRUE(client.encrypt(to_bytes("x"), ciphertext));
    update_count += ciphertext.size() > record_size;
    ASSERT_EQ(server.decrypt(ciphertext, plaintext, end), 1);
  }
  EXPECT_EQ(update_count, expected_update_count);
  EXPECT_FALSE(end);
}

TEST_F(TlsTest, WritesNothingAfterFatalError) {
  Bytes ciphertext;
  ASSERT_TRUE(client.encrypt(to_bytes("x"), ciphertext));
  ciphertext.back() ^= 1;
  EXPECT_EQ(server.decrypt(ciphertext, plaintext, end), 0);
  ASSERT_TRUE(end);
  Bytes output;
  EXPECT_FALSE(server.encrypt(to_bytes("x"), output));
  server.write_close_notify(output);
  EXPECT_TRUE(output.empty());
}

}  // namespace
}  // namespace tuvalo::net

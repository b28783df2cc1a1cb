#include "net/tls.hpp"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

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

  TlsSession client{TlsContext::make_client(std::nullopt), accept_any_certificate};
  TlsSession server{TlsContext::make_server(make_tls_identity({1}), false), accept_any_certificate};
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

// A TlsSession never requests a key update, so the client is plain OpenSSL.
TEST(TlsPeerTest, AnswersRequestedKeyUpdates) {
  TlsSession server(TlsContext::make_server(make_tls_identity({1}), false), accept_any_certificate);
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const std::unique_ptr<SSL, decltype(&SSL_free)> client(SSL_new(context.get()), SSL_free);
  ASSERT_EQ(SSL_set1_groups_list(client.get(), "X25519"), 1);
  SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  const auto take_client_output = [&] {
    Bytes bytes(BIO_ctrl_pending(SSL_get_wbio(client.get())));
    BIO_read(SSL_get_wbio(client.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  };
  const auto send_to_client = [&](const Bytes& bytes) {
    BIO_write(SSL_get_rbio(client.get()), bytes.data(), static_cast<int>(bytes.size()));
  };
  for (int flight = 0; flight < 2; ++flight) {
    SSL_connect(client.get());
    const Bytes received = take_client_output();
    ByteView input = received;
    Bytes output;
    ASSERT_EQ(server.continue_handshake(input, output).value(), flight == 1);
    send_to_client(output);
  }

  Bytes plaintext(2 * TlsSession::max_record_bytes);
  std::optional<CloseCause> end;
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(SSL_write(client.get(), "x", 1), 1);
    ASSERT_EQ(server.decrypt(take_client_output(), plaintext, end), 1);
  }
  Bytes ciphertext;
  ASSERT_TRUE(server.encrypt(to_bytes("y"), ciphertext));
  send_to_client(ciphertext);
  char received = 0;
  EXPECT_EQ(SSL_read(client.get(), &received, 1), 1);
  EXPECT_EQ(received, 'y');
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

#include "net/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <utility>

#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using CertificatePointer = std::unique_ptr<X509, decltype(&X509_free)>;
using NamesPointer = std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)>;

// An endorsement travels in hexadecimal as the subject's alternative name, which every TLS library can read.
constexpr std::string_view endorsement_uri_prefix = "tuvalo:";

KeyPointer make_private_key(const FixedBytes<32>& seed) {
  KeyPointer key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  TUVALO_ASSERT(key != nullptr);
  return key;
}

std::optional<TlsPublicKey> get_public_key(const EVP_PKEY* key) {
  TlsPublicKey public_key{};
  size_t size = public_key.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, public_key.data(), &size) != 1) {
    return std::nullopt;
  }
  return public_key;
}

void add_endorsement(X509* certificate, const Bytes& endorsement) {
  const std::string name = fmt::format("URI:{}{}", endorsement_uri_prefix, to_hex(endorsement));
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, name.c_str());
  TUVALO_ASSERT(extension != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
                X509_add_ext(certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

// Empty unless the first alternative name is an endorsement.
Bytes find_endorsement(const X509* certificate) {
  const NamesPointer names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), 0);
  if (name == nullptr || name->type != GEN_URI) return {};
  const ASN1_STRING* uri = name->d.uniformResourceIdentifier;
  const std::string_view text = to_text(ByteView(ASN1_STRING_get0_data(uri), ASN1_STRING_length(uri)));
  if (!text.starts_with(endorsement_uri_prefix)) return {};
  return parse_hex(text.substr(endorsement_uri_prefix.size())).value_or(Bytes());
}

// The certificate only carries the key and its endorsement: peers check neither its name nor its dates.
CertificatePointer make_certificate(EVP_PKEY* key, const Bytes& endorsement) {
  CertificatePointer certificate(X509_new(), X509_free);
  if (!endorsement.empty()) add_endorsement(certificate.get(), endorsement);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  TUVALO_ASSERT(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, to_bytes("tuvalo").data(), -1, -1, 0) == 1 &&
                X509_set_issuer_name(certificate.get(), name) == 1 &&
                ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1) == 1 &&
                ASN1_TIME_set_string(X509_getm_notBefore(certificate.get()), "700101000000Z") == 1 &&
                ASN1_TIME_set_string(X509_getm_notAfter(certificate.get()), "99991231235959Z") == 1 &&
                X509_set_pubkey(certificate.get(), key) == 1 && X509_sign(certificate.get(), key, nullptr) > 0);
  return certificate;
}

std::string take_error_text() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "the peer ended the TLS session";
}

}  // namespace

TlsIdentity make_tls_identity(const FixedBytes<32>& seed) {
  return {.seed = seed, .certificate = {*get_public_key(make_private_key(seed).get())}};
}

FixedBytes<64> sign_with_tls_key(const TlsIdentity& identity, ByteView message) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const KeyPointer key = make_private_key(identity.seed);
  FixedBytes<64> signature{};
  size_t size = signature.size();
  TUVALO_ASSERT(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
                EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) == 1);
  return signature;
}

TlsContext::TlsContext(const std::optional<TlsIdentity>& identity) : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  TUVALO_ASSERT(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                SSL_CTX_set1_groups_list(context, "X25519") == 1 && SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1);
  // An idle connection then holds no record buffer.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Without resumption, every connection proves its key.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  constexpr long max_certificate_chain_bytes = 4096;
  SSL_CTX_set_max_cert_list(context, max_certificate_chain_bytes);
  SSL_CTX_set_cert_verify_callback(context, TlsSession::verify_certificate, nullptr);
  if (!identity) return;
  const KeyPointer key = make_private_key(identity->seed);
  TUVALO_ASSERT(
      SSL_CTX_use_certificate(context, make_certificate(key.get(), identity->certificate.endorsement).get()) == 1 &&
      SSL_CTX_use_PrivateKey(context, key.get()) == 1);
}

TlsContext TlsContext::make_server(const TlsIdentity& identity, bool is_client_key_required) {
  TlsContext server(identity);
  server.is_server_ = true;
  const int mode = is_client_key_required ? SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT : SSL_VERIFY_NONE;
  SSL_CTX_set_verify(server.context_.get(), mode, nullptr);
  return server;
}

TlsContext TlsContext::make_client(const std::optional<TlsIdentity>& identity) {
  TlsContext client(identity);
  SSL_CTX_set_verify(client.context_.get(), SSL_VERIFY_PEER, nullptr);
  return client;
}

TlsSession::TlsSession(const TlsContext& context, CertificateCheck check_peer)
    : ssl_(SSL_new(context.context_.get())), check_peer_(std::move(check_peer)) {
  TUVALO_ASSERT(ssl_ != nullptr);
  SSL_set_app_data(ssl_, this);
  BIO* bio = create_bio(this);
  SSL_set_bio(ssl_, bio, bio);
  if (context.is_server()) {
    SSL_set_accept_state(ssl_);
  } else {
    SSL_set_connect_state(ssl_);
  }
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

Result<bool> TlsSession::continue_handshake(ByteView& input, Bytes& output) {
  input_ = input;
  output_ = &output;
  ERR_clear_error();
  const int status = SSL_do_handshake(ssl_);
  input = std::exchange(input_, {});
  output_ = nullptr;
  if (status == 1) return true;
  if (SSL_get_error(ssl_, status) == SSL_ERROR_WANT_READ) return false;
  const std::string cause = take_error_text();
  TUVALO_TRY(peer_verdict_);
  return make_error("TLS handshake failed: {}", cause);
}

ChannelBinding TlsSession::export_channel_binding() const {
  constexpr std::string_view label = "EXPORTER-Channel-Binding";
  ChannelBinding binding{};
  TUVALO_ASSERT(
      SSL_export_keying_material(ssl_, binding.data(), binding.size(), label.data(), label.size(), nullptr, 0, 0) == 1);
  return binding;
}

size_t TlsSession::decrypt(ByteView input, MutableByteView plaintext, std::optional<CloseCause>& end) {
  TUVALO_ASSERT(plaintext.size() >= input.size() + max_record_bytes);
  input_ = input;
  output_ = &read_output_;
  ERR_clear_error();
  size_t total_size = 0;
  while (!input_.empty()) {
    size_t size = 0;
    if (SSL_read_ex(ssl_, plaintext.data() + total_size, plaintext.size() - total_size, &size) == 1) {
      total_size += size;
      continue;
    }
    const int error = SSL_get_error(ssl_, 0);
    if (error == SSL_ERROR_WANT_READ) continue;
    has_failed_ = error != SSL_ERROR_ZERO_RETURN;
    end = error == SSL_ERROR_ZERO_RETURN ? CloseCause{CloseReason::closed_by_peer, "the peer closed the connection"}
                                         : CloseCause{CloseReason::transport_error, "TLS: " + take_error_text()};
    break;
  }
  input_ = {};
  output_ = nullptr;
  return total_size;
}

void TlsSession::begin_output(Bytes& output) {
  Encoder(output).write_bytes(std::exchange(read_output_, {}));
  output_ = &output;
}

Result<> TlsSession::encrypt(ByteView plaintext, Bytes& output) {
  if (has_failed_) return make_error("TLS: the session has failed");
  ERR_clear_error();
  // A key update cannot start while a handshake message of the peer is half read; the next write tries again.
  if (key_record_count_ >= max_records_per_key && SSL_is_init_finished(ssl_) == 1 &&
      SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    key_record_count_ = 0;
  }
  key_record_count_ += 1 + plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  begin_output(output);
  size_t size = 0;
  has_failed_ = SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &size) != 1;
  output_ = nullptr;
  if (has_failed_) return make_error("TLS: {}", take_error_text());
  return {};
}

void TlsSession::write_close_notify(Bytes& output) {
  if (has_failed_) return;
  begin_output(output);
  if (SSL_shutdown(ssl_) < 0) ERR_clear_error();
  output_ = nullptr;
}

int TlsSession::read_input(BIO* bio, char* data, size_t size, size_t* read_size) {
  ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  *read_size = std::min(size, input.size());
  if (*read_size == 0) {
    BIO_set_retry_read(bio);
    return 0;
  }
  std::memcpy(data, input.data(), *read_size);
  input = input.subspan(*read_size);
  return 1;
}

int TlsSession::write_output(BIO* bio, const char* data, size_t size, size_t* written_size) {
  Encoder(*static_cast<TlsSession*>(BIO_get_data(bio))->output_).write_bytes(to_bytes({data, size}));
  *written_size = size;
  return 1;
}

// The handshake itself checks that the peer holds the certificate's private key.
int TlsSession::verify_certificate(X509_STORE_CTX* store, void* /*unused*/) {
  const auto* ssl = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  const X509* certificate = X509_STORE_CTX_get0_cert(store);
  if (const std::optional<TlsPublicKey> key = get_public_key(X509_get0_pubkey(certificate))) {
    session.peer_certificate_ = {*key, find_endorsement(certificate)};
    session.peer_verdict_ = session.check_peer_(*session.peer_certificate_);
    if (session.peer_verdict_) return 1;
  }
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

BIO* TlsSession::create_bio(TlsSession* session) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* buffers = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tuvalo buffers");
    BIO_meth_set_read_ex(buffers, read_input);
    BIO_meth_set_write_ex(buffers, write_output);
    BIO_meth_set_ctrl(buffers, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return buffers;
  }();
  BIO* bio = BIO_new(method);
  TUVALO_ASSERT(bio != nullptr);
  BIO_set_data(bio, session);
  BIO_set_init(bio, 1);
  return bio;
}

}  // namespace tuvalo::net

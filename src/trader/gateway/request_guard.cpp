#include "gateway/request_guard.hpp"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "crypto/secret.hpp"
#include "util/assert.hpp"

namespace tuvalo::gateway {
namespace {

constexpr uint64_t default_receive_window_ms = 5'000;
constexpr uint64_t max_receive_window_ms = 60'000;
constexpr uint64_t max_clock_lead_ms = 1'000;

// Removes a last parameter `signature` from `fields` and returns its value.
std::optional<std::string_view> remove_signature(std::string_view& fields) {
  constexpr std::string_view prefix = "signature=";
  const size_t separator = fields.rfind('&');
  const std::string_view last = separator == std::string_view::npos ? fields : fields.substr(separator + 1);
  if (!last.starts_with(prefix)) return std::nullopt;
  fields = fields.substr(0, separator == std::string_view::npos ? 0 : separator);
  return last.substr(prefix.size());
}

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  TUVALO_ASSERT(hmac && EVP_MAC_is_a(hmac.get(), "HMAC") == 1);
  MacContext context(EVP_MAC_CTX_new(hmac.get()), EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const OSSL_PARAM parameters[] = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                                   OSSL_PARAM_construct_end()};
  TUVALO_ASSERT(context && EVP_MAC_CTX_set_params(context.get(), parameters) == 1);
  return context;
}

// OpenSSL's HMAC() looks up its algorithms on each call, which takes longer than hashing a request.
crypto::Hash compute_hmac(std::string_view secret, std::string_view payload) {
  thread_local const MacContext context = create_hmac_context();
  crypto::Hash digest{};
  size_t digest_size = 0;
  // A null key would select the previous one.
  const ByteView key = to_bytes(secret.empty() ? "" : secret);
  TUVALO_ASSERT(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
                EVP_MAC_update(context.get(), to_bytes(payload).data(), payload.size()) == 1 &&
                EVP_MAC_final(context.get(), digest.data(), &digest_size, digest.size()) == 1);
  return digest;
}

ApiResult<> check_payload(std::string_view payload, std::string_view signature, const Credentials& credentials) {
  const auto received = parse_fixed_hex<sizeof(crypto::Hash)>(signature);
  if (received && crypto::is_equal_in_constant_time(*received, compute_hmac(credentials.api_secret, payload)))
    return {};
  return make_api_error(ErrorCode::signature, "Signature for this request is not valid.");
}

}  // namespace

bool is_loopback_name(std::string_view host) {
  return host == "127.0.0.1" || host == "::1" || is_equal_ignoring_case(host, "localhost");
}

ApiResult<> check_host_and_origin(const net::HttpRequest& request) {
  const std::string host(net::find_header(request.headers, "Host").value_or(""));
  Result<net::Address> address = net::parse_address(host);
  if (!address) address = net::parse_address(host + ":80");
  if (!address || !is_loopback_name(address->host)) {
    return make_api_error(ErrorCode::not_authorized, "The Host header must name 127.0.0.1, [::1] or localhost.");
  }
  const std::optional<std::string_view> origin = net::find_header(request.headers, "Origin");
  if (origin && !is_equal_ignoring_case(*origin, "http://" + host)) {
    return make_api_error(ErrorCode::not_authorized, "Requests from other web origins are refused.");
  }
  return {};
}

std::string compute_signature(std::string_view secret, std::string_view payload) {
  return to_hex(compute_hmac(secret, payload));
}

ApiResult<> check_signature(const net::HttpRequest& request, const Credentials& credentials) {
  std::string_view query = request.raw_query;
  std::string_view body = request.body;
  std::optional<std::string_view> signature = remove_signature(body);
  if (!signature) signature = remove_signature(query);
  if (!signature) return make_api_error(ErrorCode::signature, "The last parameter must be 'signature'.");
  return check_payload(fmt::format("{}{}", query, body), *signature, credentials);
}

ApiResult<> check_signature(const Parameters& parameters, const Credentials& credentials) {
  const std::string_view signature = TUVALO_TRY(parameters.get_text("signature"));
  std::vector<std::pair<std::string_view, std::string_view>> fields(parameters.get_all().begin(),
                                                                    parameters.get_all().end());
  std::ranges::sort(fields);
  const auto check_encoding = [&](const auto& encode_value) {
    std::string payload;
    for (const auto& [name, value] : fields) {
      if (name != "signature")
        payload.append(payload.empty() ? "" : "&").append(name).append("=").append(encode_value(value));
    }
    return check_payload(payload, signature, credentials);
  };
  // ccxt signs the values as they are, and Binance's connector percent-encodes them.
  return check_encoding(std::identity()) ? ApiResult<>() : check_encoding(net::encode_url_component);
}

ApiResult<> check_timestamp(const Parameters& parameters, uint64_t now_ms) {
  const uint64_t timestamp_ms = TUVALO_TRY(parameters.get_integer("timestamp"));
  const uint64_t window_ms =
      TUVALO_TRY(parameters.get_integer("recvWindow", max_receive_window_ms, default_receive_window_ms));
  if (timestamp_ms <= now_ms + max_clock_lead_ms && timestamp_ms + window_ms >= now_ms) return {};
  return make_api_error(ErrorCode::timestamp, "Timestamp {} is outside the recvWindow of {} ms at time {}.",
                        timestamp_ms, window_ms, now_ms);
}

}  // namespace tuvalo::gateway

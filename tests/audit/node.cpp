#include "audit/node.hpp"

#include <curl/curl.h>

#include <boost/json.hpp>
#include <thread>

namespace tuvalo::audit {
namespace {

constexpr int max_attempt_count = 3;
constexpr long connect_timeout_ms = 2'000;
constexpr long max_connection_count = 128;

size_t append_body(char* data, size_t /*element_size*/, size_t byte_count, void* body) {
  static_cast<std::string*>(body)->append(data, byte_count);
  return byte_count;
}

std::optional<std::string> fetch_url(const std::string& url, std::chrono::milliseconds timeout) {
  // A handle keeps its connections open between requests.
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  std::string body;
  curl_easy_setopt(handle.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_CONNECTTIMEOUT_MS, connect_timeout_ms);
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, long{timeout.count()});
  curl_easy_setopt(handle.get(), CURLOPT_MAXCONNECTS, max_connection_count);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &body);
  for (int attempt = 1;; ++attempt, body.clear(), std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
    if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
      throw NodeError(fmt::format("GET {}: {}", url, curl_easy_strerror(code)));
    }
    long status = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status == 200) return body;
    if (status == 404) return std::nullopt;
    if (status != 503 || attempt == max_attempt_count)
      throw NodeError(fmt::format("GET {} returned {}: {}", url, status, body));
  }
}

}  // namespace

FetchFunction make_http_fetcher(const std::string& url, std::chrono::milliseconds timeout) {
  static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (initialization != CURLE_OK) throw std::runtime_error(curl_easy_strerror(initialization));
  return [url, timeout](const std::string& target) { return fetch_url(url + target, timeout); };
}

NodeStatus Node::read_status() const {
  const auto request_time = std::chrono::system_clock::now().time_since_epoch();
  const std::string body = fetch("/v1/status").value_or("");
  try {
    const boost::json::value status = boost::json::parse(body);
    return {std::string(status.at("state").as_string()), status.at("finalized_height").to_number<Height>(),
            status.at("age_ms").to_number<uint64_t>(),
            static_cast<uint64_t>(request_time / std::chrono::milliseconds(1))};
  } catch (const std::exception& error) {
    throw NodeError(fmt::format("malformed status: {}", error.what()));
  }
}

}  // namespace tuvalo::audit

#include "check/node_reader.hpp"

#include <boost/json.hpp>
#include <deque>

#include "api/api_client.hpp"

namespace tuvalo::check {
namespace {

using protocol::Height;

constexpr Duration request_timeout = 5s;

uint64_t get_range_count(Height height, Height last_height) {
  return std::min(api::max_range_count - 1, (last_height - height).value) + 1;
}

// Serves single heights from the ranges that the API returns.
template <class Item>
class RangeCache {
 public:
  template <class Fetch>
  Result<std::optional<Item>> take_item(Height height, const Fetch& fetch_range) {
    while (!items_.empty() && items_.front().block->height != height) items_.pop_front();
    if (items_.empty()) std::ranges::move(TUVALO_TRY(fetch_range()), std::back_inserter(items_));
    if (items_.empty()) return std::nullopt;
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

 private:
  std::deque<Item> items_;
};

class HttpNodeReader final : public NodeReader {
 public:
  HttpNodeReader(std::string name, const std::string& url)
      : name_(std::move(name)), http_(url, {.timeout = request_timeout}), api_(url, request_timeout) {}

  const std::string& get_name() const override { return name_; }
  std::unique_ptr<NodeReader> clone() const override { return make_http_reader(name_, api_.get_url()); }

  Result<NodeStatus> read_status() override {
    const uint64_t request_time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    const net::HttpResponse response = TUVALO_TRY(http_.get("/v1/status"));
    try {
      const boost::json::value body = boost::json::parse(response.body);
      return NodeStatus{.is_live = body.at("state").as_string() == "live",
                        .height = Height(body.at("finalized_height").to_number<uint64_t>()),
                        .age_ms = body.at("age_ms").to_number<uint64_t>(),
                        .request_time_ms = request_time_ms};
    } catch (const std::exception&) {
      return make_error("the reply to /v1/status (HTTP {}) lacks state, finalized_height or age_ms", response.status);
    }
  }

  Result<std::optional<api::PublishedResult>> read_result(Height height, Height last_height) override {
    return results_.take_item(height,
                              [&] { return api_.get_results(height, get_range_count(height, last_height), false); });
  }

  Result<std::optional<protocol::FullBlock>> read_full_block(Height height, Height last_height) override {
    return full_blocks_.take_item(height,
                                  [&] { return api_.get_full_blocks(height, get_range_count(height, last_height)); });
  }

 private:
  std::string name_;
  net::HttpClient http_;
  api::ApiClient api_;
  RangeCache<api::PublishedResult> results_;
  RangeCache<protocol::FullBlock> full_blocks_;
};

}  // namespace

std::unique_ptr<NodeReader> make_http_reader(std::string name, const std::string& url) {
  return std::make_unique<HttpNodeReader>(std::move(name), url);
}

}  // namespace tuvalo::check

#include "devnet/feeder.hpp"

#include <boost/json.hpp>
#include <condition_variable>
#include <thread>

#include "devnet/control.hpp"
#include "devnet/directory_lock.hpp"
#include "launch/key_files.hpp"
#include "launch/toml_schema.hpp"
#include "net/http.hpp"
#include "protocol/records.hpp"

namespace tuvalo::devnet {
namespace {

namespace json = boost::json;
using Prices = std::vector<protocol::Price>;  // By market.
using std::chrono::steady_clock;

// Prices are repeated because a validator that restarts forgets them.
constexpr Duration price_repeat_interval = 1s;
constexpr Duration retry_interval = 25ms;
constexpr size_t max_request_deposit_count = 8192;

Path get_price_path(const Devnet& devnet) { return devnet.directory / "prices.toml"; }

void bind_prices(launch::TomlSchema& schema, Prices& prices) {
  schema.bind_tables("markets", prices,
                     [](launch::TomlSchema& table, protocol::Price& price) { table.require("price_ticks", price); });
}

Result<Prices> read_prices(const Devnet& devnet) {
  Prices prices;
  for (const trace::TraceMarket& market : devnet.header.markets) prices.push_back(market.initial_price);
  if (!std::filesystem::exists(get_price_path(devnet))) return prices;
  TUVALO_TRY(launch::read_toml_file(get_price_path(devnet), [&](auto& schema) { bind_prices(schema, prices); }));
  return prices;
}

// One validator's operator interface.
class OperatorClient {
 public:
  static Result<OperatorClient> create(const Devnet& devnet, const Node& validator) {
    const Path token_path = launch::get_token_path(devnet.get_key_directory(validator));
    return OperatorClient(validator, TUVALO_TRY(launch::read_token_file(token_path)));
  }

  // Sends those of `prices` that differ from `known_prices`.
  Result<> send_prices(const Prices& prices, const Prices& known_prices) {
    json::array entries;
    for (size_t market = 0; market < prices.size(); ++market) {
      if (market < known_prices.size() && known_prices[market] == prices[market]) continue;
      if (prices[market].value > 0) entries.push_back({{"market", market}, {"price_ticks", prices[market].value}});
    }
    if (entries.empty()) return {};
    TUVALO_TRY(send_request("POST", "/v1/oracle", json::serialize(json::object{{"prices", entries}, {"hold", true}})));
    return {};
  }

  Result<> send_deposits(std::span<const protocol::Deposit> deposits) {
    if (deposits.empty()) return {};
    json::array entries;
    for (const protocol::Deposit& deposit : deposits) {
      entries.push_back({{"id", deposit.id},
                         {"target", get_name(deposit.target)},
                         {"account", crypto::format_account_id(deposit.account)},
                         {"amount", deposit.amount.value}});
    }
    TUVALO_TRY(send_request("POST", "/v1/deposits", json::serialize(json::object{{"deposits", std::move(entries)}})));
    return {};
  }

  Result<bool> has_queued_deposits() {
    const std::string body = TUVALO_TRY(send_request("GET", "/v1/deposits", ""));
    json::error_code error;
    const json::value reply = json::parse(body, error);
    const json::value* count = reply.find_pointer("/queued_count", error);
    if (count == nullptr) return make_error("the reply to GET /v1/deposits has no queued_count");
    return *count != 0;
  }

  // Whether the last request held deposits that were refused as invalid, so that repeating it is useless.
  bool is_rejected() const { return is_rejected_; }

 private:
  OperatorClient(const Node& validator, const std::string& token)
      : client_(validator.operator_url, {.timeout = 2s}), headers_{{"Authorization", "Bearer " + token}} {}

  Result<std::string> send_request(std::string_view method, std::string_view target, std::string_view body) {
    is_rejected_ = false;
    net::HttpResponse response = TUVALO_TRY(client_.send_request(method, target, body, headers_));
    is_rejected_ = response.status == 400 && target == "/v1/deposits";
    if (response.status / 100 != 2)
      return make_error("{} {} returned {}: {}", method, target, response.status, response.body);
    return std::move(response.body);
  }

  net::HttpClient client_;
  net::HttpFields headers_;
  bool is_rejected_ = false;
};

class HttpFeeder final : public Feeder {
 public:
  HttpFeeder(const Devnet& devnet, Prices prices, std::vector<OperatorClient> clients)
      : devnet_(devnet), clients_(std::move(clients)), last_prices_(std::move(prices)), progress_(clients_.size()) {
    for (size_t index = 0; index < clients_.size(); ++index)
      threads_.emplace_back([this, index] { feed_validator(index); });
    threads_.emplace_back([this] { save_prices(); });
  }

  ~HttpFeeder() override {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    work_changed_.notify_all();
  }

  void set_prices(std::span<const protocol::OraclePrice> prices) override {
    const std::lock_guard lock(mutex_);
    if (prices_.empty()) prices_ = last_prices_;
    for (const auto& [market, price] : prices) {
      if (market >= prices_.size()) prices_.resize(market + 1);
      if (price.value > 0) prices_[market] = price;
    }
    work_changed_.notify_all();
  }

  void add_deposit(const crypto::AccountId& account, protocol::Money amount) override {
    queue_deposit({.id = next_deposit_id_++, .account = account, .amount = amount});
  }

  void add_initial_deposit(uint32_t trader_index, const crypto::AccountId& account) override {
    queue_deposit({.id = uint64_t{trader_index} + 1, .account = account, .amount = devnet_.header.initial_balance});
  }

  Result<> wait_until_applied(Duration timeout) override {
    std::unique_lock lock(mutex_);
    std::string cause;
    const auto has_quorum = [&] {
      unsigned __int128 applied_stake = 0;
      unsigned __int128 total_stake = 0;
      cause = "the deposits are not credited yet";
      for (size_t index = 0; index < progress_.size(); ++index) {
        const uint64_t stake = devnet_.genesis.validators[index].stake.value;
        total_stake += stake;
        if (is_applied(progress_[index])) applied_stake += stake;
        if (!progress_[index].error.empty()) cause = fmt::format("validator {}: {}", index, progress_[index].error);
      }
      return 3 * applied_stake > 2 * total_stake;
    };
    const auto is_rejected = [&] { return std::ranges::any_of(progress_, &Progress::is_rejected); };
    progress_changed_.wait_for(lock, timeout, [&] { return has_quorum() || is_rejected(); });
    if (has_quorum()) return {};
    if (is_rejected())
      return make_error("the validators refused the deposits: {}",
                        std::ranges::find_if(progress_, &Progress::is_rejected)->error);
    return make_error(
        "no quorum of validators took the prices and deposits within {} s; {}. Deposits may still be credited",
        timeout / 1s, cause);
  }

 private:
  // What one validator has. The counts are of a prefix of deposits_.
  struct Progress {
    Prices prices;
    size_t sent_count = 0;
    size_t credited_count = 0;
    std::string error;
    bool is_rejected = false;
  };

  bool is_applied(const Progress& progress) const {
    return progress.prices == prices_ && progress.credited_count == deposits_.size();
  }

  // Validators refuse a whole request for one invalid amount, so such a deposit is left out, as the chain would.
  void queue_deposit(const protocol::Deposit& deposit) {
    if (deposit.amount.value <= 0) return;
    const std::lock_guard lock(mutex_);
    deposits_.push_back(deposit);
    work_changed_.notify_all();
  }

  void feed_validator(size_t index) {
    std::unique_lock lock(mutex_);
    Progress& progress = progress_[index];
    auto repeat_time = steady_clock::now();
    for (bool is_last_round = false; !is_last_round;) {
      const auto has_new_work = [&] { return progress.prices != prices_ || progress.sent_count < deposits_.size(); };
      work_changed_.wait_for(lock, is_applied(progress) ? price_repeat_interval : retry_interval,
                             [&] { return is_stopping_ || (progress.error.empty() && has_new_work()); });
      is_last_round = is_stopping_;
      Progress next = progress;
      if (steady_clock::now() >= repeat_time) {
        next.prices.clear();
        repeat_time = steady_clock::now() + price_repeat_interval;
      }
      const Prices prices = prices_;
      const std::span unsent = std::span(deposits_).subspan(next.sent_count);
      const std::vector deposits(unsent.begin(),
                                 unsent.begin() + std::min<ptrdiff_t>(std::ssize(unsent), max_request_deposit_count));

      lock.unlock();
      const Result<> result = send_update(clients_[index], prices, deposits, next);
      lock.lock();
      // After an error the validator may have restarted, and lost whatever is not credited.
      progress = result ? next
                        : Progress{{},
                                   next.credited_count,
                                   next.credited_count,
                                   result.error().message,
                                   clients_[index].is_rejected()};
      progress_changed_.notify_all();
    }
  }

  static Result<> send_update(OperatorClient& client, const Prices& prices, std::span<const protocol::Deposit> deposits,
                              Progress& progress) {
    TUVALO_TRY(client.send_prices(prices, progress.prices));
    TUVALO_TRY(client.send_deposits(deposits));
    progress = {prices, progress.sent_count + deposits.size(), progress.credited_count};
    if (progress.credited_count < progress.sent_count && !TUVALO_TRY(client.has_queued_deposits())) {
      progress.credited_count = progress.sent_count;
    }
    return {};
  }

  // A failed write only leaves restore_prices() with older prices, and is retried.
  void save_prices() {
    Prices saved_prices;
    for (bool is_last_round = false; !is_last_round;) {
      std::unique_lock lock(mutex_);
      is_last_round = work_changed_.wait_for(lock, 500ms, [&] { return is_stopping_; });
      Prices prices = prices_;
      lock.unlock();
      if (prices == saved_prices) continue;
      const std::string text = launch::format_toml([&](auto& schema) { bind_prices(schema, prices); });
      // Without the lock, this write could recreate the directory of a devnet that is being deleted.
      const auto devnet_lock = lock_directory(devnet_.directory);
      if (devnet_lock && launch::replace_text_file(get_price_path(devnet_), text)) saved_prices = prices;
    }
  }

  const Devnet& devnet_;
  std::vector<OperatorClient> clients_;
  // Random, so that feeders never repeat an id; above the traders' ids, and exact in any JSON parser.
  std::atomic<uint64_t> next_deposit_id_ = (uint64_t{1} << 32) + (crypto::get_system_random().generate_u64() >> 12);

  std::mutex mutex_;
  std::condition_variable work_changed_;
  std::condition_variable progress_changed_;
  Prices last_prices_;
  Prices
      prices_;  // Empty until set_prices(), so a feeder that only deposits does not compete with one that sets prices.
  std::vector<protocol::Deposit> deposits_;
  std::vector<Progress> progress_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<Feeder>> Feeder::create(const Devnet& devnet) {
  std::vector<OperatorClient> clients;
  for (const Node& node : devnet.get_nodes(Role::validator))
    clients.push_back(TUVALO_TRY(OperatorClient::create(devnet, node)));
  Prices prices = TUVALO_TRY(read_prices(devnet));
  return std::make_unique<HttpFeeder>(devnet, std::move(prices), std::move(clients));
}

Result<> restore_prices(const Devnet& devnet, const Node& validator) {
  const Prices prices = TUVALO_TRY(read_prices(devnet));
  return TUVALO_TRY(OperatorClient::create(devnet, validator)).send_prices(prices, {});
}

}  // namespace tuvalo::devnet

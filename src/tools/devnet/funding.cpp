#include "devnet/funding.hpp"

#include <condition_variable>
#include <fstream>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "client/client.hpp"
#include "devnet/bridges.hpp"
#include "devnet/feeder.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::devnet {
namespace {

constexpr Duration progress_timeout = 120s;
constexpr std::string_view retry_count_key = "retries";

// Registers traders in groups over one connection. A group shares an expiry and is resolved before the next is sent.
// The chain may execute a group in any order.
class Registrar final : public client::Listener {
 public:
  Registrar(net::Loop& loop, const std::vector<crypto::TraderKeys>& keys) : loop_(loop), keys_(keys) {}

  Result<> start(client::ClientOptions options, const Clock& clock) {
    const std::lock_guard lock(mutex_);
    client_ = TUVALO_TRY(client::start_client(std::move(options), {loop_, clock, crypto::get_system_random(), *this}));
    loop_.post([this] { send_group(); });
    return {};
  }

  Result<> wait_until_registered(std::ostream& progress) {
    std::unique_lock lock(mutex_);
    auto report_time = std::chrono::steady_clock::now() + 2s;
    while (registered_count_ < keys_.size()) {
      const size_t old_count = registered_count_;
      if (!changed_.wait_for(lock, progress_timeout, [&] { return registered_count_ > old_count; })) {
        return make_error("no trader was registered for {} s, after {} of {}: {}", progress_timeout / 1s, old_count,
                          keys_.size(), last_problem_);
      }
      if (std::chrono::steady_clock::now() < report_time) continue;
      progress << fmt::format("registered {} of {} traders\n", registered_count_, keys_.size());
      report_time = std::chrono::steady_clock::now() + 2s;
    }
    return {};
  }

  // Call it once every trader is registered. It omits each trader whose registration this object did not see execute.
  RegistrationRecord get_record() const {
    RegistrationRecord record{.retry_count = signed_count_ - keys_.size()};
    record.traders.reserve(registrations_.size());
    for (const auto& [position, trader] : registrations_) record.traders.push_back(trader);
    return record;
  }

 private:
  static constexpr size_t min_group_size = 64;
  static constexpr size_t max_group_size = 4096;
  // Below the maximum, which is counted from the block that executes the order and not from the client's estimate.
  static constexpr uint64_t expiry_blocks = 30;

  // Logins run one group ahead, so that validators check them while a group is in flight.
  void log_in_until(size_t end) {
    for (; login_count_ < std::min(end, keys_.size()); ++login_count_) {
      if (const auto added = client_->add_account({.key = keys_[login_count_].account_key}); !added)
        note_problem(added.error().message);
    }
  }

  void send_group() {
    while (next_index_ < keys_.size() && is_registered_[next_index_]) ++next_index_;
    {
      const std::lock_guard lock(mutex_);
      registered_count_ = next_index_;
      changed_.notify_all();
    }
    if (next_index_ == keys_.size()) return;

    const size_t end = std::min(next_index_ + group_size_, keys_.size());
    log_in_until(end);
    for (size_t index = next_index_; index < end; ++index) {
      if (is_registered_[index]) continue;
      const auto submitted = client_->register_account(keys_[index], {.tag = index, .expiry_blocks = expiry_blocks});
      if (!submitted) {
        note_problem(fmt::format("the SDK returned {}", get_name(submitted.error())));
        break;
      }
      ++signed_count_;
      ++unresolved_count_;
    }
    if (unresolved_count_ == 0) return loop_.post_after(20ms, [this] { send_group(); });
    has_group_failed_ = false;
    loop_.post([this, end] { log_in_until(end + group_size_); });
  }

  void resolve_order(const client::OrderRef& order, const std::optional<std::string_view>& failure) {
    is_registered_[order.tag] = !failure;
    if (failure) note_problem(fmt::format("a registration ended as {}", *failure));
    has_group_failed_ |= failure.has_value();
    if (--unresolved_count_ > 0) return;
    group_size_ = std::clamp(has_group_failed_ ? group_size_ / 2 : group_size_ * 2, min_group_size, max_group_size);
    loop_.post([this] { send_group(); });
  }

  void note_problem(std::string problem) {
    const std::lock_guard lock(mutex_);
    last_problem_ = std::move(problem);
  }

  void on_saved(const client::OrderRef& order, const client::Saved& saved) override {
    const std::optional<protocol::Refusal>& refusal = saved.outcome.refusal;
    if (!refusal) registrations_[{saved.update.height, saved.outcome.position}] = order.tag;
    const bool is_registered = !refusal || *refusal == protocol::Refusal(protocol::ActionRefusal::already_registered);
    resolve_order(order, is_registered ? std::nullopt : std::optional(get_name(*refusal)));
  }
  void on_dropped(const client::OrderRef& order) override { resolve_order(order, "dropped"); }
  void on_unknown(const client::OrderRef& order, client::UnknownCause cause) override {
    resolve_order(order, get_name(cause));
  }
  void on_connection_error(const Error& error) override { note_problem(error.message); }

  net::Loop& loop_;
  const std::vector<crypto::TraderKeys>& keys_;
  std::shared_ptr<client::Client> client_;
  std::vector<bool> is_registered_ = std::vector<bool>(keys_.size());
  std::map<std::pair<protocol::Height, uint32_t>, uint32_t> registrations_;  // By their position on the chain.
  size_t next_index_ = 0;
  size_t login_count_ = 0;
  size_t group_size_ = 4 * min_group_size;
  size_t signed_count_ = 0;
  size_t unresolved_count_ = 0;
  bool has_group_failed_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  size_t registered_count_ = 0;
  std::string last_problem_ = "the chain has not answered";
};

// Funds and registers the `count` accounts from `first_index`, and applies what `feeder` already holds.
Result<RegistrationRecord> open_accounts(const Devnet& devnet, Feeder& feeder, uint32_t first_index, uint32_t count,
                                         std::ostream& progress) {
  net::SystemRuntime runtime;
  WorkerPool& pool =
      runtime.create_pool("signing", std::min<size_t>(net::get_available_core_count(), 8), net::Priority::normal);
  std::vector keys(count, devnet.derive_trader_keys(first_index));
  pool.run_for_each(count, 256, [&](size_t index) { keys[index] = devnet.derive_trader_keys(first_index + index); });

  for (uint32_t index = 0; index < count; ++index) {
    feeder.add_initial_deposit(first_index + index, keys[index].get_account_id());
  }
  TUVALO_TRY(feeder.wait_until_applied(progress_timeout));

  // A group takes longer to admit than one order, which must not look like a failed validator.
  const client::ClientOptions options{.verifier = TUVALO_TRY(client::ChainVerifier::create(devnet.genesis)),
                                      .timeouts = {.probe = 2s, .confirmation = 2s, .connect = 2s},
                                      .signing_pool = &pool};
  Registrar registrar(runtime.create_loop("registrar", net::Priority::normal), keys);
  Result<> result = registrar.start(options, runtime.get_clock());
  if (result) result = registrar.wait_until_registered(progress);
  runtime.stop();
  TUVALO_TRY(result);
  progress << fmt::format("funded and registered {} traders\n", keys.size());
  return registrar.get_record();
}

}  // namespace

Result<> fund_traders(const Devnet& devnet, std::ostream& progress) {
  const std::unique_ptr<Feeder> feeder = TUVALO_TRY(Feeder::create(devnet));
  feeder->set_prices({});
  const uint32_t count = devnet.header.trader_count;
  RegistrationRecord record = TUVALO_TRY(open_accounts(devnet, *feeder, 0, count, progress));
  if (record.traders.size() < count) {
    std::optional<RegistrationRecord> earlier_record = TUVALO_TRY(read_registration_record(devnet));
    if (!earlier_record) {
      progress << fmt::format("{} traders were already registered, so {} is not written\n",
                              count - record.traders.size(), get_registration_path(devnet).string());
      return {};
    }
    record = {std::move(earlier_record->traders), earlier_record->retry_count + count + record.retry_count};
  }
  return launch::replace_text_file(
      get_registration_path(devnet),
      fmt::format("{}\n{} {}\n", fmt::join(record.traders, "\n"), retry_count_key, record.retry_count));
}

Path get_registration_path(const Devnet& devnet) { return devnet.directory / "registration-order"; }

Result<std::optional<RegistrationRecord>> read_registration_record(const Devnet& devnet) {
  const Path path = get_registration_path(devnet);
  if (std::error_code error; !std::filesystem::exists(path, error)) return std::nullopt;
  std::ifstream input(path);
  RegistrationRecord record{.traders = {std::istream_iterator<uint32_t>(input), {}}};
  const std::set<uint32_t> distinct_traders(record.traders.begin(), record.traders.end());
  const uint32_t count = devnet.header.trader_count;
  if (record.traders.size() != count || distinct_traders.size() != count ||
      distinct_traders.lower_bound(count) != distinct_traders.end())
    return make_error("{} must list each of the {} trader indexes once", path.string(), count);
  input.clear();
  if (std::string key; input >> key && (key != retry_count_key || !(input >> record.retry_count)))
    return make_error("{} may have only `{} COUNT` after the trader indexes", path.string(), retry_count_key);
  return record;
}

Result<crypto::TraderKeys> fund_personal_account(const Devnet& devnet) {
  const std::unique_ptr<Feeder> feeder = TUVALO_TRY(Feeder::create(devnet));
  std::ostringstream progress;
  TUVALO_TRY(open_accounts(devnet, *feeder, devnet.header.trader_count, 1, progress));
  return devnet.derive_trader_keys(devnet.header.trader_count);
}

Result<> deposit_collateral(const Devnet& devnet, const crypto::AccountId& account, protocol::Money amount) {
  if (has_bridges(devnet)) return deposit_through_bridge(devnet, account, amount);
  const std::unique_ptr<Feeder> feeder = TUVALO_TRY(Feeder::create(devnet));
  feeder->add_deposit(account, amount);
  return feeder->wait_until_applied(progress_timeout);
}

}  // namespace tuvalo::devnet

// One command's connection to the chain, as one account. Every function blocks.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "client/trader.hpp"
#include "gateway/markets.hpp"
#include "launch/text_file.hpp"
#include "terminal/order_events.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::terminal {

using gateway::Market;
using gateway::Markets;
using launch::Path;

// Whether an action is sent while the chain is stalled. Only those that lower the account's risk are.
enum class HaltPolicy : uint8_t { refuse, send };

// Either a devnet with a trader's index, or a key file with a genesis file or with a chain id and a validator.
struct SessionOptions {
  std::optional<Path> devnet_directory;
  std::optional<uint32_t> trader_index;
  std::optional<Path> key_file;
  Path passphrase_file;
  std::optional<Path> genesis_file;
  std::optional<protocol::ChainId> chain_id;
  std::vector<net::Address> validators;
  uint16_t timeout_s = 30;
  uint32_t sub_account_index = 0;  // Zero for the account of the keys themselves.
};

// Fails, naming the options, unless `options` selects exactly one chain and one key.
[[nodiscard]] Result<> validate_session_options(const SessionOptions& options);

// Both require valid `options`.
[[nodiscard]] Result<client::ClientOptions> make_client_options(const SessionOptions& options);
[[nodiscard]] Result<wallet::KeyFile> read_keys(const SessionOptions& options);

class Session : private client::Listener {
 public:
  // Requires valid `options`. It acts as their sub-account of `keys`.
  [[nodiscard]] static Result<std::unique_ptr<Session>> open(const SessionOptions& options,
                                                             const wallet::KeyFile& keys);

  const protocol::ChainId& get_chain_id() const { return chain_id_; }
  const protocol::AccountId& get_account_id() const { return trader_->get_account_id(); }
  // As passed to open(), whichever sub-account the session acts as.
  const wallet::KeyFile& get_keys() const { return keys_; }
  client::ClientStatus get_status();
  // Those of the genesis until they are read, which any other call may do. Names, ticks and lots never change, so a
  // cancel needs no read.
  const Markets& get_markets() const { return *markets_; }
  [[nodiscard]] Result<> read_markets();
  // Reads the markets if none is named `name`.
  [[nodiscard]] Result<protocol::MarketId> find_market_id(std::string_view name);
  [[nodiscard]] Result<protocol::AccountSnapshot> read_account(
      protocol::AccountDetail detail = protocol::AccountDetail::with_open_orders);
  [[nodiscard]] Result<protocol::AccountSnapshot> read_account_summary();
  // Starts Trader::read_last_heartbeat(). Does not check the snapshot's markets.
  std::future<Result<protocol::AccountSnapshot>> start_heartbeat_read();
  // Reads the markets again if `id` was listed after the last read.
  [[nodiscard]] Result<> require_market(protocol::MarketId id);
  // Fails if the chain is stalled.
  [[nodiscard]] Result<> require_live_chain();

  // Returns once a final block has applied `operation`; the outcome is then present and holds no refusal. After an
  // error the operation never takes effect, unless is_outcome_unknown().
  [[nodiscard]] Result<client::OrderProgress> execute(const protocol::AccountOperation& operation,
                                                      HaltPolicy policy = HaltPolicy::refuse);
  // Requires that get_keys() are those of an account.
  [[nodiscard]] Result<client::OrderProgress> register_account();
  // Like execute(), but the outcome may hold a refusal.
  [[nodiscard]] Result<client::OrderProgress> save_operation(const protocol::AccountOperation& operation,
                                                             HaltPolicy policy);
  // Requires that the outcome holds a refusal.
  Error describe_refusal(const protocol::AccountOperation& operation, const client::Outcome& outcome);

  bool is_outcome_unknown() const { return is_outcome_unknown_; }
  // For a command that cannot tell what its saved action did.
  void mark_outcome_unknown() { is_outcome_unknown_ = true; }
  // Requires that an action has been saved.
  SavedAction get_saved_action() const;
  // Those delivered so far, in order.
  std::vector<protocol::AccountUpdate> get_updates() const;
  // Passes all the account's updates since the login until `is_complete` returns true. Returns false on timeout.
  bool wait_for_updates(const std::function<bool(std::span<const protocol::AccountUpdate>)>& is_complete);

 private:
  Session(const SessionOptions& options, const wallet::KeyFile& keys)
      : timeout_(options.timeout_s * 1s), keys_(keys), sub_account_index_(options.sub_account_index) {}
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override;
  Result<protocol::AccountSnapshot> require_markets(protocol::AccountSnapshot snapshot);
  Result<client::OrderProgress> wait_until_saved(const client::OrderHandle& handle);
  // A sentence that names the broken limit, or an empty string.
  std::string explain_refusal(const protocol::AccountOperation& operation, const protocol::Refusal& refusal);

  Duration timeout_;
  wallet::KeyFile keys_;
  uint32_t sub_account_index_;
  protocol::ChainId chain_id_{};
  bool is_outcome_unknown_ = false;
  std::optional<protocol::Height> halt_height_;  // Set if the chain was halted when the session opened.
  gateway::MarketsPtr markets_;
  mutable std::mutex update_mutex_;
  std::condition_variable update_added_;
  std::vector<protocol::AccountUpdate> updates_;
  std::optional<SavedAction> saved_action_;
  std::unique_ptr<client::Trader> trader_;  // Last, because its thread calls on_saved() and on_update().
};

}  // namespace tuvalo::terminal

// One command's connection to the chain, as one account. Every function blocks.
#pragma once

#include <mutex>

#include "client/trader.hpp"
#include "gateway/markets.hpp"
#include "launch/text_file.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::terminal {

using gateway::Market;
using gateway::Markets;
using launch::Path;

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
};

// Fails, naming the options, unless `options` selects exactly one chain and one key.
[[nodiscard]] Result<> validate_session_options(const SessionOptions& options);

// Both require valid `options`.
[[nodiscard]] Result<client::ClientOptions> make_client_options(const SessionOptions& options);
[[nodiscard]] Result<wallet::KeyFile> read_keys(const SessionOptions& options);

class Session : private client::Listener {
 public:
  // Requires valid `options`.
  [[nodiscard]] static Result<std::unique_ptr<Session>> open(const SessionOptions& options);

  const protocol::ChainId& get_chain_id() const { return chain_id_; }
  const protocol::AccountId& get_account_id() const { return trader_->get_account_id(); }
  client::ClientStatus get_status() { return trader_->get_status(); }
  // The name, tick and lot of a genesis market are checked against the genesis.
  const Markets& get_markets() const { return *markets_; }
  [[nodiscard]] Result<protocol::AccountSnapshot> read_account() { return trader_->read_account(); }
  [[nodiscard]] Result<protocol::AccountSnapshot> read_account_summary() { return trader_->read_account_summary(); }

  // Returns once a final block has applied `operation`; the outcome is then present and holds no refusal. After an
  // error the operation never takes effect, unless is_outcome_unknown().
  [[nodiscard]] Result<client::OrderProgress> execute(const protocol::AccountOperation& operation);
  bool is_outcome_unknown() const { return is_outcome_unknown_; }
  // Of the last Withdraw that execute() applied.
  std::optional<protocol::WithdrawalAuthorization> get_withdrawal() const;

 private:
  explicit Session(Duration timeout) : timeout_(timeout) {}
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  // A sentence that names the broken limit, or an empty string.
  std::string explain_refusal(const protocol::AccountOperation& operation, const protocol::Refusal& refusal);

  Duration timeout_;
  protocol::ChainId chain_id_{};
  bool is_outcome_unknown_ = false;
  gateway::MarketsPtr markets_;
  mutable std::mutex withdrawal_mutex_;
  std::optional<protocol::WithdrawalAuthorization> withdrawal_;
  std::unique_ptr<client::Trader> trader_;  // Last, because its thread calls on_saved().
};

}  // namespace tuvalo::terminal

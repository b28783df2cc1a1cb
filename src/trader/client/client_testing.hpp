// A client on the scripted chain, with everything that it reports.
#pragma once

#include <gmock/gmock.h>

#include "client/client.hpp"
#include "ingress/chain_testing.hpp"

namespace tuvalo::client {

using ingress::get_account_id;
using ingress::make_test_key;
using ingress::ScriptedChain;

struct TestClient final : Listener {
  ScriptedChain& chain;
  crypto::SeededRandom random;
  std::shared_ptr<Client> client;

  std::vector<protocol::OrderId> submitted, preconfirmed, sequenced, saved, dropped;
  std::vector<protocol::AdmissionRefusal> refusals;
  std::vector<UnknownCause> unknown_causes;
  std::vector<ResumedAction> signed_actions;
  std::vector<protocol::Height> update_heights, missed_heights;
  std::vector<bool> logins;
  std::vector<ClientStatus> statuses;
  std::vector<protocol::MarketsSnapshot> pushed_markets;
  std::vector<std::string> errors;
  PreconfirmedPtr last_preconfirmed, last_sequenced;
  size_t update_count_at_unknown = 0;

  // Connects to validator 0, knowing only the chain id and that address.
  explicit TestClient(ScriptedChain& test_chain, uint64_t seed = 1, WorkerPool* signing_pool = nullptr,
                      PromisePath promise_path = PromisePath::automatic)
      : chain(test_chain), random(seed) {
    const ClientOptions options{.verifier = std::make_shared<ChainVerifier>(chain.chain_id),
                                .seeds = {{"127.0.0.1", ScriptedChain::get_port(0)}},
                                .preferred_validator = 0,
                                .signing_pool = signing_pool,
                                .promise_path = promise_path};
    client = start_client(options, {chain.loop, chain.loop, random, *this}).value();
  }

  protocol::AccountId add_account(const AccountOptions& options) {
    const size_t login_count = logins.size();
    const protocol::AccountId account = client->add_account(options).value();
    EXPECT_TRUE(chain.loop.run_until([&] { return logins.size() > login_count && client->get_expiry(); }));
    return account;
  }

  void submit(const protocol::AccountId& account, size_t order_count = 1, const SubmitOptions& options = {}) {
    for (size_t i = 0; i < order_count; ++i) {
      submitted.push_back(client->submit(account, protocol::PlaceOrder{submitted.size()}, options).value());
    }
  }

  // Submits one order, and returns the virtual time until its pre-confirmation.
  Duration measure_preconfirmation(const protocol::AccountId& account) {
    const Instant start = chain.loop.get_now();
    submit(account);
    EXPECT_TRUE(chain.loop.run_until([&] { return !preconfirmed.empty() && preconfirmed.back() == submitted.back(); }));
    return chain.loop.get_now() - start;
  }

  bool wait_until_resolved() {
    return chain.loop.run_until([&] { return client->get_unresolved_count() == 0; }, 60s);
  }

  void on_signed(const OrderRef& order, const SignedAction& action) override {
    signed_actions.push_back({action, order.tag});
  }
  void on_preconfirmed(const OrderRef& order, const PreconfirmedPtr& evidence) override {
    preconfirmed.push_back(order.id);
    last_preconfirmed = evidence;
  }
  void on_sequenced(const OrderRef& order, const PreconfirmedPtr& promise) override {
    sequenced.push_back(order.id);
    last_sequenced = promise;
  }
  void on_refused(const OrderRef& /*order*/, protocol::AdmissionRefusal reason) override { refusals.push_back(reason); }
  void on_saved(const OrderRef& order, const Saved& /*saved*/) override { saved.push_back(order.id); }
  void on_dropped(const OrderRef& order) override { dropped.push_back(order.id); }
  void on_unknown(const OrderRef& /*order*/, UnknownCause cause) override {
    unknown_causes.push_back(cause);
    update_count_at_unknown = update_heights.size();
  }
  void on_update(const protocol::ResultHeader& /*header*/, const protocol::AccountUpdate& update) override {
    update_heights.push_back(update.height);
  }
  void on_updates_missed(const protocol::AccountId& /*account*/, protocol::Height height) override {
    missed_heights.push_back(height);
  }
  void on_login(const protocol::AccountId& /*account*/, bool is_authorized) override {
    logins.push_back(is_authorized);
  }
  void on_markets(const protocol::MarketsSnapshot& snapshot) override { pushed_markets.push_back(snapshot); }
  void on_status(const ClientStatus& status) override { statuses.push_back(status); }
  void on_connection_error(const Error& error) override { errors.push_back(error.message); }
};

// Passes each `Message` that validators 0 to `validator_count` - 1 send to `change`, which returns false to discard it.
template <class Message>
void intercept_messages(ScriptedChain& chain, size_t validator_count, const std::function<bool(Message&)>& change) {
  chain.loop.filter_server_frame = [=](uint16_t port, Bytes& frame) {
    auto message = decode<protocol::ValidatorMessage>(frame).value();
    if (port >= ScriptedChain::get_port(validator_count) || !std::holds_alternative<Message>(message)) return true;
    const bool is_kept = change(std::get<Message>(message));
    frame = encode(message);
    return is_kept;
  };
}

}  // namespace tuvalo::client

// A trader for tests, which speaks the protocol by hand to validator 0 of a ScriptedChain.
#pragma once

#include "ingress/chain_testing.hpp"

namespace tuvalo::ingress {

using namespace protocol;

struct RawTrader {
  ScriptedChain& chain;
  crypto::SigningKey key;
  AccountId account;
  crypto::SeededRandom random;
  crypto::EnvelopeSealer sealer = create_sealer();
  crypto::Prover prover{chain.genesis.proof_iteration_count};
  net::ConnectionPtr connection;
  std::vector<ValidatorMessage> received;

  RawTrader(ScriptedChain& test_chain, size_t index)
      : chain(test_chain), key(make_test_key(index)), account(get_account_id(key)), random(index) {
    chain.loop.connect(
        {.address = {"127.0.0.1", ScriptedChain::get_port(0)}, .check_server = net::accept_any_certificate},
        [this](Result<net::ConnectionPtr> opened) { connection = opened.value(); });
    chain.loop.run_until([&] { return connection != nullptr; });
    connection->start({[this](ByteView frame) { received.push_back(decode<ValidatorMessage>(frame).value()); },
                       [](const net::CloseCause&) {}});
  }

  crypto::EnvelopeSealer create_sealer() {
    return crypto::EnvelopeSealer::create(chain.chain_id, chain.get_epoch().value, *chain.committee->get_info().keys,
                                          random)
        .value();
  }
  void send(const TraderMessage& message) const { connection->send(encode(message)); }
  // The account key serves as the connection key too.
  LoginRequest make_login_request(size_t copy_count = 1) const {
    const PublicKey& public_key = key.get_public_key();
    const Login login{account, public_key,
                      key.sign(compute_signing_hash(chain.chain_id, LoginStatement{public_key, account}))};
    return {std::vector(copy_count, login), public_key,
            key.sign(compute_signing_hash(chain.chain_id, ConnectionStatement{connection->get_channel_binding()}))};
  }
  void log_in() const {
    send(Hello{.chain_id = chain.chain_id, .known_epoch = chain.get_epoch()});
    send(make_login_request());
  }
  // The bundle has `action_count` copies of `operation`.
  crypto::SignedBundle sign(const TradingAction& operation = PlaceOrder{}, int64_t expiry_blocks = 8,
                            size_t action_count = 1) {
    const Action action{{chain.get_height() + expiry_blocks, UINT64_MAX}, AccountAction{account, operation}};
    return crypto::sign_bundle(chain.chain_id, key, encode_bundle(std::vector(action_count, action)),
                               random.generate_bytes<16>());
  }
  crypto::ProvenBundle prove(const crypto::SignedBundle& bundle) const {
    return crypto::prove_bundle(chain.chain_id, prover, bundle);
  }
  std::vector<crypto::Envelope> seal_orders(size_t order_count) {
    std::vector<crypto::Envelope> envelopes(order_count);
    for (crypto::Envelope& envelope : envelopes) envelope = sealer.seal(prove(sign()));
    return envelopes;
  }
  PromiseRequest make_promise_request(size_t order_count) {
    PromiseRequest request;
    while (request.bundles.size() < order_count) request.bundles.push_back({sign(), {crypto::Proof{}}});
    return request;
  }
  void submit(const crypto::SignedBundle& bundle, size_t copy_count = 1) {
    const size_t max_count = max_message_slot_count / bundle.slots.size();
    for (size_t sent = 0; sent < copy_count; sent += max_count)
      send(Submit{std::vector(std::min(copy_count - sent, max_count), sealer.seal(prove(bundle)))});
  }

  template <class Message>
  std::vector<Message> collect(Duration duration = 10ms) {
    chain.loop.run_for(duration);
    std::vector<Message> messages;
    for (const ValidatorMessage& message : received) {
      if (const auto* match = std::get_if<Message>(&message)) messages.push_back(*match);
    }
    return messages;
  }
  std::vector<AdmissionRefusal> collect_refusals() {
    std::vector<AdmissionRefusal> reasons;
    for (const Refusals& refusals : collect<Refusals>()) {
      for (const RefusedOrder& order : refusals.orders) reasons.push_back(order.reason);
    }
    return reasons;
  }
  std::string_view get_disconnect_reason(Duration duration = 10ms) {
    const auto messages = collect<Disconnect>(duration);
    return messages.empty() ? "none" : get_name(messages[0].reason);
  }
};

}  // namespace tuvalo::ingress

// Real ingresses in front of a scripted chain, for tests. Every 50 ms it makes a block in which each valid order
// executes once and is accepted.
#pragma once

#include <ranges>

#include "ingress/ingress.hpp"
#include "ingress/virtual_loop_testing.hpp"
#include "protocol/chain_testing.hpp"
#include "util/assert.hpp"

namespace tuvalo::ingress {

inline crypto::SigningKey make_test_key(size_t index) {
  return crypto::SigningKey::from_seed(crypto::hash_encoded("test/trader-key", index));
}

inline crypto::SigningKey make_next_consensus_key(size_t index) {
  return protocol::make_role_key("test/next-consensus-key", index);
}

inline protocol::AccountId get_account_id(const crypto::SigningKey& key) {
  return crypto::derive_account_id(key.get_public_key());
}

inline constexpr size_t funded_test_account_count = 640;

inline const std::vector<execution::AccountActivity>& get_funded_test_accounts() {
  static std::vector<execution::AccountActivity> accounts;
  for (size_t index = accounts.size(); index < funded_test_account_count; ++index)
    accounts.push_back({get_account_id(make_test_key(index)), protocol::Money(100'000 * protocol::micro_usd_per_usd)});
  return accounts;
}

class ScriptedChain : public protocol::TestChain {
 public:
  struct Validator final : Backend {
    Validator(ScriptedChain& owner, protocol::ValidatorIndex validator_index) : chain(owner), index(validator_index) {}

    void submit_batch(BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest) override {
      batch_sizes.push_back(body.get_order_count());
      last_token = token;
      if (is_cut_off) return;
      if (!chain.is_losing_batches) chain.pending_.push_back({this, token, std::move(body), digest});
    }
    // The scripted leaders carry nothing.
    void track_promises(promises::PromisedOrders promised) override {
      for (const promises::PromisedBundle& order : promised.requests | std::views::join) {
        promised_orders.push_back(order.plain->fingerprint.commitment);
        if (returns_credits)
          ingress->return_credits(std::array{promises::CreditReturn{order.payer, order.get_order_count()}});
      }
    }
    void add_certificate(const protocol::ResultCertificate& certificate) override {
      chain.loop.post([this, certificate] {
        if (stuck_height != certificate.header.height - 1) return;
        ingress->on_result(chain.results_.at(stuck_height->value).first, chain.state_proofs_.at(stuck_height->value),
                           certificate.signatures);
        ++*stuck_height;
      });
    }
    void read_trade_key_expiries(std::vector<TradeKeyQuery> queries,
                                 ReadHandler<std::optional<TradeKeyExpiries>> on_read) override {
      std::vector<std::optional<protocol::AuthorizedKey>> expiries;
      for (const auto& [account, key] : queries) {
        const auto found = chain.trade_keys.find({account, key});
        expiries.emplace_back();
        if (found != chain.trade_keys.end() && found->second >= chain.loop.get_wall_time_ms())
          expiries.back() = {key, found->second, chain.key_role};
        if (crypto::derive_account_id(key) == account) expiries.back() = {key, UINT64_MAX};
      }
      reply(std::bind_front(on_read, TradeKeyExpiries{chain.get_height(), expiries}));
    }
    void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                             ReadHandler<std::vector<std::optional<protocol::Height>>> on_read) override {
      std::vector<std::optional<protocol::Height>> heights;
      heights.reserve(accounts.size());
      for (const auto& account : accounts) {
        heights.emplace_back(is_denying_updates ? protocol::Height() : chain.find_update_height(account, height));
      }
      on_read(heights);
    }
    void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                      ReadHandler<UpdatesResult> on_read) override {
      if (is_busy) return on_read(std::nullopt);
      if (!has_history) return on_read(tl::unexpected(protocol::ReadFailure::unavailable));
      std::vector<CertifiedUpdate> updates;
      for (size_t i = after.value; i < chain.results_.size() && updates.size() < max_count && !is_denying_updates;
           ++i) {
        const auto& [result, signatures] = chain.results_[i];
        if (auto proven = result->updates.find_proven_update(account))
          updates.push_back({{result->header, signatures}, *proven});
      }
      reply(std::bind_front(on_read, updates));
    }

    void reply(const std::function<void()>& send_reply) {
      if (held_replies) return held_replies->push_back(send_reply);
      send_reply();
    }
    void send_grant() const {
      flow::Grant grant{.admission_limits = free_counts,
                        .promise_limit = 100'000,
                        .bottleneck = bottleneck,
                        .lane_count = chain.validators.size()};
      for (int64_t& limit : grant.admission_limits) limit += static_cast<int64_t>(last_token.value);
      ingress->set_grant(grant, {});
    }

    ScriptedChain& chain;
    protocol::ValidatorIndex index;
    std::shared_ptr<Ingress> ingress;  // Reset it to kill the validator.
    std::array<int64_t, flow::priority_count> free_counts{100'000, 100'000, 100'000, 100'000};
    std::optional<flow::Stage> bottleneck;
    bool is_cut_off = false;                       // From the other validators.
    bool is_denying_updates = false;               // Claims that no account has any.
    std::optional<protocol::Height> stuck_height;  // If set, only traders bring it later certificates.
    bool has_history = true;
    bool is_busy = false;                                            // Too busy to read updates.
    std::optional<std::vector<std::function<void()>>> held_replies;  // If set, collects those to key and update reads.
    bool returns_credits = true;
    std::vector<protocol::OrderId> promised_orders;
    BatchToken last_token;
    Instant result_time;
    std::vector<size_t> batch_sizes;
  };

  struct LoginPool final : WorkerPool {
    size_t get_thread_count() const override { return 1; }
    void post(Task task) override {
      if (!is_blocked) task();
    }
    void run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) override {
      for (size_t begin = 0; begin < count; begin += grain) body(begin, std::min(begin + grain, count));
    }
    bool is_blocked = false;  // Tasks posted meanwhile never run.
  };

  VirtualLoop loop;
  LoginPool login_pool;
  std::deque<net::IdentityIssuer> issuers;
  std::deque<Validator> validators;

  bool is_halted = false;
  bool is_quorum_lost = false;          // What the validators say.
  bool are_accounts_registered = true;  // If not, nothing links to the next updates, and none has a heartbeat.
  bool has_heartbeats = true;
  // The account's open orders have the ids 1 to this. A change reaches an account with its next complete page or
  // update.
  size_t open_order_count = 0;
  // From the next block's round to the one that validators name as open. By default a client holds no promise.
  uint64_t open_round_offset = 4;
  std::vector<protocol::MarketView> markets{{.parameters = {.name = "BTCUSDC"}}};
  bool is_losing_batches = false;  // After pre-confirming them.
  std::map<std::pair<protocol::AccountId, protocol::PublicKey>, uint64_t> trade_keys;
  protocol::KeyRole key_role = protocol::KeyRole::trade;  // Of all `trade_keys`.
  // These three act on the next block.
  std::vector<execution::RevokedKey> revoked_keys;
  std::vector<protocol::AccountId> deposits;
  bool is_epoch_ending = true;
  protocol::ProtocolVersion next_version;
  std::vector<protocol::OrderId> executed_orders;

  static uint16_t get_port(size_t validator_index) { return 1000 + validator_index; }

  explicit ScriptedChain(size_t validator_count = 4, Options options = {},
                         protocol::ProtocolVersion version = protocol::latest_protocol_version,
                         bool ends_first_epoch = true)
      : TestChain(with_protocol_version(make_genesis(validator_count), version)),
        is_epoch_ending(ends_first_epoch),
        next_version(version) {
    const auto shared_genesis = std::make_shared<protocol::Genesis>(genesis);
    key_ring_ = execution::KeyRing(chain_id);
    for (size_t index = 0; index < validator_count; ++index) {
      options.address = {"127.0.0.1", get_port(index)};
      const std::vector keys{validator_keys[index], make_next_consensus_key(index)};
      crypto::SeededRandom random(index);
      Validator& validator = validators.emplace_back(*this, index);
      validator.ingress = start_ingress(options, {loop.validator_loop, loop, login_pool, validator, shared_genesis,
                                                  keys, issuers.emplace_back(loop, random, chain_id, keys)})
                              .value();
      validator.ingress->load_collateral({}, get_funded_test_accounts());
    }
    for (const size_t index : {0, 1}) update_heights_.try_emplace(get_account_id(make_test_key(index)));
    tick();
  }

  protocol::ValidatorIndex get_upcoming_leader(uint64_t offset) const {
    return committee->get_leader(protocol::Round(results_.size() + 1 + offset));
  }

  // Runs until the validator has sealed another batch.
  bool wait_for_batch(size_t validator_index) {
    const std::vector<size_t>& sizes = validators[validator_index].batch_sizes;
    return loop.run_until([&, count = sizes.size()] { return sizes.size() > count; });
  }

  void make_block() {
    auto result = std::make_shared<execution::BlockResult>();
    Updates updates;
    for (const protocol::AccountId& account : std::exchange(deposits, {})) {
      updates[account].events.emplace_back(protocol::DepositEvent{protocol::Money(1)});
    }
    for (const PendingBatch& batch : std::exchange(pending_, {})) execute(batch, updates);
    for (auto& [key, stream] : streams_) release_actions(key.first, stream, updates);
    result->updates = seal_updates(updates);
    result->revoked_keys = std::exchange(revoked_keys, {});

    finish_block(start_block(loop.get_wall_time_ms()));
    protocol::ResultHeader header{.epoch = get_epoch(),
                                  .height = get_height(),
                                  .time_ms = loop.get_wall_time_ms(),
                                  .update_root = result->updates.get_root()};
    const execution::StateProofsPtr proofs = state_proofs_.emplace_back(make_state_proofs(updates));
    header.state_roots = {proofs->get_tree().get_root(), protocol::compute_markets_hash(markets)};
    const bool is_boundary = std::exchange(is_epoch_ending, false);
    if (is_boundary) {
      end_epoch(header, next_version);
      key_ring_ = key_ring_.with_secret(get_epoch(), get_secret(get_epoch()));
      epoch_start_height_ = get_height();
    }
    const protocol::ResultCertificate certificate = certify_result(header);
    result->header = certificate.header;
    results_.emplace_back(result, certificate.signatures);
    for (Validator& validator : validators) {
      if (!validator.ingress || validator.is_cut_off || validator.stuck_height) continue;
      validator.result_time = loop.get_now();
      validator.ingress->on_result(result, proofs, certificate.signatures);
      validator.ingress->set_keys(key_ring_);
      if (is_boundary) validator.ingress->enter_epoch({certificate, committee->get_info()});
      announce_leaders(validator);
    }
  }

 private:
  using Updates = std::map<protocol::AccountId, protocol::AccountUpdate>;

  struct WaitingAction {
    std::optional<protocol::OrderId> id;  // empty for a named cancel, which has executed
    protocol::Height deadline;
  };
  struct Stream {
    uint64_t next_sequence = 1;
    std::map<uint64_t, WaitingAction> waiting;
  };
  struct PendingBatch {
    Validator* validator;
    BatchToken token;
    protocol::BatchBody body;
    protocol::BodyDigest digest;
  };

  // The published protocol vectors belong to this genesis.
  static protocol::Genesis make_genesis(size_t validator_count) {
    protocol::Genesis made = protocol::make_test_genesis(std::vector<uint64_t>(validator_count, 1));
    made.markets.clear();
    for (size_t index = 0; index < validator_count; ++index) {
      auto& [descriptor, operator_key, stake] = made.validators[index];
      operator_key = descriptor.consensus_key;
      stake = protocol::Stake(1);
      descriptor.name = "validator";
      descriptor.addresses.client = fmt::format("127.0.0.1:{}", get_port(index));
    }
    return made;
  }

  void tick() {
    if (!is_halted) make_block();
    for (Validator& validator : validators) {
      if (!validator.ingress) continue;
      const Duration age = loop.get_now() - validator.result_time;
      validator.ingress->set_status({age > 500ms ? protocol::ChainState::stalled : protocol::ChainState::live,
                                     get_height(), validator.result_time, false, is_quorum_lost});
      validator.send_grant();
    }
    loop.post_after(50ms, [this] { tick(); });
  }

  void announce_leaders(const Validator& validator) const {
    LeaderView view{committee, validator.index, validator_keys[validator.index]};
    std::optional<promises::Reservation> reservation;
    for (size_t offset = 0; offset < std::min<size_t>(validator_keys.size(), 5); ++offset) {
      view.slots.push_back({get_upcoming_leader(offset), loop.get_now() + static_cast<int>(offset + 1) * 50ms});
      if (view.slots.back().leader != validator.index) continue;
      reservation = {{get_epoch(), protocol::Round(results_.size() + 1 + offset)}, view.key};
    }
    validator.ingress->set_open_slot({get_epoch(), protocol::Round(results_.size() + 1 + open_round_offset)});
    validator.ingress->set_reservation(reservation);
    validator.ingress->set_leader_view(view);
  }

  void execute(const PendingBatch& batch, Updates& updates) {
    protocol::Verdict verdict;
    const protocol::Epoch key_epoch(batch.body.orders.entries.key_epoch);
    const protocol::Batch full{
        protocol::Hashed(protocol::BatchHeader{.epoch = key_epoch, .body = batch.digest}), {}, batch.body};
    const execution::VerificationItems items =
        execution::make_verification_items(full, batch.body.orders.witnesses, key_ring_).value();
    const execution::DecryptedBatchPtr decrypted = key_ring_.find_key(key_epoch)->open_batch(full);
    const bool is_key_usable =
        key_epoch == get_epoch() || get_height() < epoch_start_height_ + protocol::previous_key_blocks;
    std::vector<protocol::BundledAction> actions;
    for (const crypto::OpenedBundle& bundle : decrypted->bundles) {
      const size_t invalid_count = verdict.invalid_indexes.size();
      for (size_t index = bundle.first_index; index < bundle.first_index + bundle.entry.slot_count; ++index) {
        if (!crypto::verify_item(items[index].value(), genesis.proof_iteration_count))
          verdict.invalid_indexes.push_back(index);
      }
      if (verdict.invalid_indexes.size() > invalid_count || !is_key_usable) continue;
      TUVALO_ASSERT(protocol::decode_bundle(decrypted->get_view(bundle), actions));
      for (const auto& [action, slot_index] : actions) {
        const protocol::OrderId id = decrypted->commitments[bundle.first_index + slot_index];
        if (action.expiry.height <= get_height() || !used_ids_.insert(id).second) continue;
        if (const auto* account_action = std::get_if<protocol::AccountAction>(&action.body)) {
          add_action(*account_action, id, action.expiry.height, updates);
        } else {
          add_outcome(updates[crypto::derive_account_id(bundle.entry.signer)], id);
        }
      }
    }
    if (!batch.validator->ingress) return;
    batch.validator->ingress->on_verdict(batch.token, verdict);
    batch.validator->ingress->on_finalized(batch.token);
  }

  void add_outcome(protocol::AccountUpdate& update, const protocol::OrderId& id) {
    update.outcomes.push_back({id});
    executed_orders.push_back(id);
  }

  // As on the real chain, an action waits for a gap, and none executes after a later one of its stream.
  void add_action(const protocol::AccountAction& action, const protocol::OrderId& id, protocol::Height expiry_height,
                  Updates& updates) {
    const protocol::StreamPosition& position = action.stream;
    const bool is_ordered = position.sequence != 0 && !protocol::is_named_cancel(action.operation);
    if (!is_ordered) add_outcome(updates[action.account], id);
    Stream& stream = streams_[{action.account, position.id}];
    if (position.sequence < stream.next_sequence) return;
    stream.next_sequence = std::max(stream.next_sequence, position.sequence - position.awaited_count);
    stream.waiting[position.sequence] = {is_ordered ? std::optional(id) : std::nullopt,
                                         std::min(get_height() + 1 + protocol::max_stream_wait_blocks, expiry_height)};
    release_actions(action.account, stream, updates);
  }

  void release_actions(const protocol::AccountId& account, Stream& stream, Updates& updates) {
    const auto is_due = [this](const auto& entry) { return entry.second.deadline <= get_height() + 1; };
    for (; !stream.waiting.empty(); stream.waiting.erase(stream.waiting.begin())) {
      const auto& [sequence, action] = *stream.waiting.begin();
      if (sequence > stream.next_sequence && std::ranges::none_of(stream.waiting, is_due)) return;
      stream.next_sequence = std::max(stream.next_sequence, sequence + 1);
      if (action.id) add_outcome(updates[account], *action.id);
    }
  }

  execution::AccountUpdates seal_updates(Updates& by_account) {
    std::vector<protocol::AccountUpdate> updates;
    std::vector<protocol::Hash> leaves;
    for (auto& [account, update] : by_account) {
      update.account = account;
      update.height = get_height() + 1;
      update.previous_height = find_update_height(account, get_height());
      update.is_registered = are_accounts_registered;
      if (update.is_registered) update_heights_[account].insert(update.height);
      leaves.push_back(update.compute_leaf_hash());
      updates.push_back(update);
    }
    leaves.push_back(crypto::hash_encoded("test/dummy-leaf", get_height()));
    return {std::move(updates), leaves};
  }

  // `previous_count` is the `open_order_count` of the account's previous page.
  protocol::ListPage make_page(std::optional<protocol::Height> base_height, size_t previous_count) const {
    protocol::ListPage page{base_height};
    const size_t unchanged_count = base_height ? std::min(previous_count, open_order_count) : 0;
    for (protocol::ClientOrderId id = unchanged_count + 1; id <= std::max(previous_count, open_order_count); ++id) {
      if (base_height) page.changed_ids.push_back(id);
      if (id > open_order_count) continue;
      page.open_orders.push_back({{id}});
      protocol::append_id_run(page.used_id_runs, {id, id});
    }
    return page;
  }

  // The first two test accounts count as registered from the start, and others once they have logged in or had an
  // update.
  execution::StateProofsPtr make_state_proofs(const Updates& updates) {
    const uint64_t tick = loop.get_wall_time_ms() / protocol::heartbeat_tick_ms;
    const uint64_t tick_count = tick - std::exchange(heartbeat_tick_, tick);
    auto views = std::make_shared<execution::StateViews>();
    views->markets = markets;
    views->dummy_leaves = {crypto::hash_encoded("test/dummy-heartbeat", get_height())};
    const ByteView view = views->buffers.emplace_back(encode(protocol::AccountView{.balance = protocol::Money(7)}));
    const protocol::Hash view_hash = protocol::compute_view_hash(view);
    for (const auto& [account, heights] : update_heights_) {
      const bool is_scheduled = (tick - account[0]) % protocol::heartbeat_slot_count < tick_count;
      const auto update = updates.find(account);
      if (!are_accounts_registered || !has_heartbeats || (!is_scheduled && update == updates.end())) continue;
      const bool is_complete = is_scheduled || open_order_count <= protocol::max_short_list_count;
      const ByteView page = views->buffers.emplace_back(
          encode(make_page(is_complete ? std::nullopt : std::optional(update->second.previous_height),
                           std::exchange(page_order_counts_[account], open_order_count))));
      const protocol::Heartbeat heartbeat{account,
                                          {},
                                          heights.empty() ? protocol::Height() : *heights.rbegin(),
                                          view_hash,
                                          protocol::compute_page_hash(page)};
      views->entries.push_back({heartbeat, protocol::compute_hash(heartbeat), view, page, is_complete, is_scheduled});
    }
    return std::make_shared<const execution::StateProofs>(std::move(views));
  }

  protocol::Height find_update_height(const protocol::AccountId& account, protocol::Height max_height) {
    const std::set<protocol::Height>& heights = update_heights_[account];
    const auto above = heights.upper_bound(max_height);
    return above == heights.begin() ? protocol::Height() : *std::prev(above);
  }

  execution::KeyRing key_ring_;
  protocol::Height epoch_start_height_;
  std::vector<PendingBatch> pending_;
  std::vector<std::pair<execution::BlockResultPtr, protocol::SignatureSet>> results_;
  std::vector<execution::StateProofsPtr> state_proofs_;
  uint64_t heartbeat_tick_ = 0;
  std::map<protocol::AccountId, std::set<protocol::Height>> update_heights_;
  std::map<protocol::AccountId, size_t> page_order_counts_;
  std::set<protocol::OrderId> used_ids_;
  std::map<std::pair<protocol::AccountId, uint64_t>, Stream> streams_;
};

}  // namespace tuvalo::ingress

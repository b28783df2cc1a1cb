#include "client/chain_verifier.hpp"

#include "client/page_chain.hpp"

#include "util/assert.hpp"

namespace tuvalo::client {

using protocol::Hash;

// An epoch ends a few blocks after the result in the next one's proof, and no validator votes far ahead of execution.
constexpr uint64_t max_epoch_end_blocks = 512;
constexpr size_t max_checkpoint_proof_count = 4;
// It bounds the memory for the skipped epochs.
constexpr protocol::Epoch max_checkpoint_epoch(10'000'000);

namespace {

struct Checkpoint {
  std::shared_ptr<const protocol::Genesis> genesis;
  std::deque<protocol::EpochProof> proofs;
  TUVALO_FIELDS(genesis, proofs)
};

}  // namespace

Result<std::shared_ptr<ChainVerifier>> ChainVerifier::create(const protocol::Genesis& genesis) {
  auto verifier = std::make_shared<ChainVerifier>(genesis.compute_chain_id());
  TUVALO_TRY(verifier->add_genesis(std::make_shared<const protocol::Genesis>(genesis)));
  return verifier;
}

std::shared_ptr<const protocol::Genesis> ChainVerifier::get_genesis() const {
  const std::lock_guard lock(mutex_);
  return genesis_;
}

protocol::CommitteePtr ChainVerifier::get_latest_committee() const {
  const std::lock_guard lock(mutex_);
  return committees_.empty() ? nullptr : committees_.back();
}

protocol::CommitteePtr ChainVerifier::find_committee(protocol::Epoch epoch) const {
  const std::lock_guard lock(mutex_);
  return epoch.value < committees_.size() ? committees_[epoch.value] : nullptr;
}

Result<> ChainVerifier::add_genesis(std::shared_ptr<const protocol::Genesis> genesis) {
  if (const Hash hash = genesis->compute_chain_id(); hash != chain_id_) {
    return make_error("the genesis has chain id {}, expected {}", to_hex(hash), to_hex(chain_id_));
  }
  TUVALO_TRY(protocol::validate_genesis(*genesis));
  protocol::CommitteePtr committee = TUVALO_TRY(protocol::create_genesis_committee(*genesis));
  const std::lock_guard lock(mutex_);
  if (genesis_) return {};
  genesis_ = std::move(genesis);
  committees_.push_back(std::move(committee));
  end_heights_.emplace_back(UINT64_MAX);
  return {};
}

Result<> ChainVerifier::add_epoch_proof(const protocol::EpochProof& proof) {
  const protocol::CommitteePtr latest = get_latest_committee();
  if (!latest) return make_error("an epoch proof precedes the genesis");
  if (proof.info.epoch <= latest->get_epoch()) return {};
  protocol::SignatureChecker checker;
  protocol::CommitteePtr committee = TUVALO_TRY(protocol::verify_epoch_proof(*latest, proof, checker));
  const std::lock_guard lock(mutex_);
  if (committees_.back() != latest) return {};
  end_heights_.back() = proof.certificate.header.height + max_epoch_end_blocks;
  committees_.push_back(std::move(committee));
  epoch_time_ms_ = proof.certificate.header.time_ms;
  end_heights_.emplace_back(UINT64_MAX);
  end_earlier_epochs(proof.certificate.header);
  last_proofs_.push_back(proof);
  if (last_proofs_.size() > max_checkpoint_proof_count) last_proofs_.pop_front();
  return {};
}

Bytes ChainVerifier::encode_checkpoint() const {
  const std::lock_guard lock(mutex_);
  TUVALO_ASSERT(genesis_ != nullptr);
  return encode(Checkpoint{genesis_, last_proofs_});
}

// The later proofs are verified, so damage to the first validator set shows here.
Result<> ChainVerifier::load_checkpoint(ByteView checkpoint) {
  const auto [genesis, proofs] = TUVALO_TRY(decode<Checkpoint>(checkpoint));
  ChainVerifier loaded(chain_id_);
  TUVALO_TRY(loaded.add_genesis(genesis));
  if (proofs.size() > 1 && proofs[0].info.epoch > protocol::Epoch(1)) {
    const protocol::EpochInfo& info = proofs[0].info;
    if (info.epoch > max_checkpoint_epoch) return make_error("the checkpoint's epoch {} is too high", info.epoch);
    loaded.skipped_height_ = proofs[1].certificate.header.height;
    loaded.committees_.resize(info.epoch.value);
    loaded.committees_.push_back(TUVALO_TRY(protocol::Committee::create(chain_id_, info)));
    loaded.end_heights_.assign(info.epoch.value, loaded.skipped_height_);
    loaded.end_heights_.emplace_back(UINT64_MAX);
    loaded.last_proofs_.push_back(proofs[0]);
  }
  for (const protocol::EpochProof& proof : proofs) TUVALO_TRY(loaded.add_epoch_proof(proof));

  const std::lock_guard lock(mutex_);
  if (committees_.size() > 1) return make_error("a checkpoint must be loaded before any epoch proof");
  genesis_ = genesis;
  committees_ = std::move(loaded.committees_);
  end_heights_ = std::move(loaded.end_heights_);
  last_proofs_ = std::move(loaded.last_proofs_);
  skipped_height_ = loaded.skipped_height_;
  epoch_time_ms_ = loaded.get_epoch_time_ms();
  return {};
}

Result<> ChainVerifier::check_once(const Hash& fingerprint, const std::function<Result<>()>& check) {
  {
    const std::lock_guard lock(mutex_);
    if (verified_.contains(fingerprint)) return {};
  }
  TUVALO_TRY(check());
  const std::lock_guard lock(mutex_);
  verified_.insert(fingerprint);
  return {};
}

void ChainVerifier::end_earlier_epochs(const protocol::ResultHeader& header) {
  for (size_t epoch = header.epoch.value; epoch > 0 && end_heights_[epoch - 1] > header.height; --epoch)
    end_heights_[epoch - 1] = header.height;
}

// Every true result of an epoch lies below those of later ones. Without this bound, validators who have left could
// certify a result of today.
Result<> ChainVerifier::check_epoch_bound(const protocol::ResultHeader& header) const {
  const std::lock_guard lock(mutex_);
  if (header.epoch.value >= end_heights_.size() || header.height < end_heights_[header.epoch.value]) return {};
  return make_error("a result of height {} names epoch {}, which had ended by then", header.height, header.epoch);
}

// The result root is the fingerprint: once it is certified, it does not matter who else signed it.
Result<> ChainVerifier::verify_certificate(const protocol::ResultCertificate& certificate) {
  return check_once(certificate.header.hash, [&]() -> Result<> {
    TUVALO_TRY(check_epoch_bound(certificate.header));
    const protocol::CommitteePtr committee = find_committee(certificate.header.epoch);
    if (!committee) return make_error("a result names epoch {}, which is unknown", certificate.header.epoch);
    const auto checked = protocol::SignatureChecker().check(*committee, certificate.get_statement(),
                                                            certificate.signatures, protocol::Threshold::one_honest);
    if (!checked) {
      return make_error("the result of height {} is not certified: {}", certificate.header.height,
                        checked.error().message);
    }
    const std::lock_guard lock(mutex_);
    end_earlier_epochs(certificate.header);
    return {};
  });
}

Result<> ChainVerifier::verify_updates(const protocol::ProvenUpdates& updates) {
  TUVALO_TRY(verify_certificate(updates.certificate));
  std::vector<Hash> leaves;
  leaves.reserve(updates.updates.size());
  for (const protocol::AccountUpdate& update : updates.updates) leaves.push_back(update.compute_leaf_hash());
  const protocol::ResultHeader& header = updates.certificate.header;
  if (crypto::compute_root_from_multi_proof(updates.indexes, leaves, updates.proof) != header.update_root) {
    return make_error("account updates are not under the result of height {}", header.height);
  }
  return {};
}

Result<> ChainVerifier::verify_heartbeats(const protocol::ProvenHeartbeats& proven) {
  TUVALO_TRY(verify_certificate(proven.certificate));
  std::vector<Hash> leaves(proven.heartbeats.size());
  std::ranges::transform(proven.heartbeats, leaves.begin(), protocol::compute_hash<protocol::Heartbeat>);
  const protocol::ResultHeader& header = proven.certificate.header;
  if (!header.state_roots ||
      crypto::compute_root_from_multi_proof(proven.indexes, leaves, proven.proof) != header.state_roots->heartbeat_root)
    return make_error("heartbeats are not under the result of height {}", header.height);
  return {};
}

Result<protocol::AccountSnapshot> ChainVerifier::verify_account(const protocol::AccountId& account,
                                                                const protocol::ProvenAccount& proven) {
  const auto& [proofs, view, pages] = proven;
  if (proofs.size() != std::max<size_t>(pages.size(), 1) || proofs.size() > protocol::max_proven_page_count)
    return make_error("an account has {} heartbeats and {} pages", proofs.size(), pages.size());
  PageChain chain;
  for (size_t index = 0; index < proofs.size(); ++index) {
    TUVALO_TRY(verify_heartbeats(proofs[index]));
    const protocol::Height height = proofs[index].certificate.header.height;
    if (proofs[index].heartbeats.size() != 1 || proofs[index].heartbeats[0].account != account)
      return make_error("the heartbeat of height {} does not match the read", height);
    const protocol::Heartbeat& heartbeat = proofs[index].heartbeats[0];
    if ((index + 1 == proofs.size() && heartbeat.view_hash != protocol::compute_view_hash(encode(view))) ||
        (!pages.empty() && heartbeat.page_hash != protocol::compute_page_hash(pages[index])))
      return make_error("an account does not match its heartbeat of height {}", height);
    if (!pages.empty())
      TUVALO_TRY(chain.add_page(height, heartbeat.update_height, TUVALO_TRY(decode<protocol::ListPage>(pages[index]))));
  }
  protocol::ListPage lists = std::move(chain).take_lists();
  protocol::AccountSnapshot snapshot{proofs.back().certificate.header.height, view, std::move(lists.used_id_runs)};
  snapshot.view.open_orders = std::move(lists.open_orders);
  return snapshot;
}

Result<protocol::MarketsSnapshot> ChainVerifier::verify_markets(const protocol::ProvenMarkets& proven) {
  TUVALO_TRY(verify_certificate(proven.certificate));
  const protocol::ResultHeader& header = proven.certificate.header;
  protocol::MarketsSnapshot snapshot{header.height};
  for (size_t index = 0; index < std::min(proven.parameters.size(), proven.statuses.size()); ++index)
    snapshot.markets.push_back({proven.parameters[index], proven.statuses[index]});
  if (!header.state_roots || header.state_roots->markets_hash != protocol::compute_markets_hash(snapshot.markets))
    return make_error("the markets do not match the result of height {}", header.height);
  return snapshot;
}

Result<protocol::ValidatorIndex> ChainVerifier::verify_preconfirmation(const protocol::Preconfirmation& message) {
  const protocol::Promise& promise = message.promise.promise;
  if (!message.is_under_root()) return make_error("the promise of round {} does not cover its orders", promise.round);
  const protocol::CommitteePtr committee = find_committee(promise.epoch);
  if (!committee) return make_error("a promise names epoch {}, which is unknown", promise.epoch);

  const protocol::ValidatorIndex leader = committee->get_leader(promise.round);
  TUVALO_TRY(check_once(crypto::hash_encoded("tuvalo/checked-promise", message.promise), [&]() -> Result<> {
    if (message.promise.has_valid_signature(*committee)) return {};
    return make_error("the promise of round {} is not signed by its leader, validator {}", promise.round, leader);
  }));
  return leader;
}

}  // namespace tuvalo::client

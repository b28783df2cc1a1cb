#include "epochs/key_dealer.hpp"

namespace tuvalo::epochs {

using namespace protocol;

namespace {

// A dealer that restarts deals again. The limit keeps a faulty one from filling members' disks.
constexpr size_t max_deal_count_per_dealer = 4;
constexpr Duration announcement_retry_interval = 1s;
// Asking several peers at once keeps dead ones from delaying a catch-up.
constexpr size_t requested_peer_count = 3;

bool is_member(const std::vector<ValidatorInfo>& validators, ValidatorIndex index) {
  return std::ranges::count(validators, index, &ValidatorInfo::index) > 0;
}

}  // namespace

class KeyDealer::Machine {
 public:
  Machine(const ChainId& chain_id, ValidatorIndex self, const crypto::SigningKey& key, crypto::RandomSource& random,
          const std::vector<StoredSecret>& stored)
      : chain_id_(chain_id), self_(self), key_(key), random_(random), keys_(chain_id) {
    for (const StoredSecret& entry : stored) secrets_.push_back({entry, entry.secret.derive_public_keys()});
  }

  void add_committee(const CommitteePtr& committee) {
    const Epoch epoch = committee->get_epoch();
    if (epoch < oldest_epoch_ || !committees_.emplace(epoch, committee).second) return;
    if (dealing_ && dealing_->pending.epoch <= epoch) dealing_.reset();
    const size_t secret_count = secrets_.size();
    oldest_epoch_ = std::max(oldest_epoch_, epoch - std::min(epoch.value, retained_epoch_count));
    committees_.erase(committees_.begin(), committees_.lower_bound(oldest_epoch_));
    keys_ = keys_.without_epochs_before(oldest_epoch_);
    std::erase_if(secrets_, [&](const Secret& secret) {
      return secret.stored.epoch < oldest_epoch_ ||
             (secret.stored.epoch == epoch && secret.keys != committee->get_info().keys);
    });
    if (secrets_.size() != secret_count) store_secrets();
    if (const auto found = std::ranges::find(secrets_, epoch, get_epoch); found != secrets_.end())
      publish_key(found->stored);
    next_request_time_ = {};
  }

  void set_pending_epoch(const std::optional<PendingEpoch>& pending, Instant now) {
    if (!pending || !is_member(pending->validators, self_) || committees_.contains(pending->epoch)) {
      dealing_.reset();
    } else if (!dealing_ || dealing_->pending.epoch != pending->epoch || dealing_->pending.height != pending->height) {
      dealing_ = Dealing{Hashed<PendingEpoch>(*pending), now};
      for (const auto& [dealer, deal] : std::exchange(early_deals_, {})) handle(dealer, deal);
    }
  }

  void handle(ValidatorIndex dealer, const Deal& deal) {
    if (!dealing_ || deal.statement.pending_hash != dealing_->pending.hash) {
      // The dealer may have executed the block that fixes the set before this validator has.
      early_deals_[dealer] = deal;
      return;
    }
    if (!is_member(dealing_->pending.validators, dealer) || is_changing_key(dealer)) return;
    std::vector<ReceivedDeal>& received = dealing_->received[dealer];
    auto entry = std::ranges::find(received, deal.statement.keys, &ReceivedDeal::keys);
    if (entry == received.end()) {
      if (received.size() >= max_deal_count_per_dealer) return;
      entry = received.insert(entry, {deal.statement.keys});
      if (deal.secret.derive_public_keys() != entry->keys) return;
      secrets_.push_back({{dealing_->pending.epoch, deal.secret}, entry->keys});
      entry->store_version = store_secrets();
    }
    acknowledge(dealer, *entry);
  }

  void handle(ValidatorIndex sender, const DealReply& reply) {
    if (!dealing_ || !dealing_->own_deal || has_pending_quorum(dealing_->pending, dealing_->signatures)) return;
    const KeyAcknowledgement& statement = dealing_->own_deal->statement;
    const CommitteePtr current = find_committee(dealing_->pending.epoch - 1);
    const ValidatorSignature signature{sender, reply.signature};
    SignatureSet& signatures = dealing_->signatures;
    if (!current || reply.statement.keys != statement.keys || has_signed(sender) ||
        !is_valid_acknowledgement(*current, dealing_->pending, statement, signature)) {
      return;
    }
    signatures.insert(std::ranges::lower_bound(signatures, sender, {}, &ValidatorSignature::signer), signature);
    if (has_pending_quorum(dealing_->pending, signatures)) dealing_->next_send_time = {};
  }

  void handle(ValidatorIndex sender, const SecretRequest& request) {
    const CommitteePtr committee = find_committee(request.epoch);
    const execution::EpochKeyPtr key = keys_.find_key(request.epoch);
    if (committee && key && committee->find_validator(sender) != nullptr) {
      commands_.emplace_back(SendMessage{sender, SecretReply{request.epoch, key->get_secret()}});
    }
  }

  void handle(ValidatorIndex /*sender*/, const SecretReply& reply) {
    const CommitteePtr committee = find_committee(reply.epoch);
    if (!committee || !is_key_missing(*committee) || reply.secret.derive_public_keys() != committee->get_info().keys)
      return;
    secrets_.push_back({{reply.epoch, reply.secret}, *committee->get_info().keys});
    store_secrets();
    publish_key(secrets_.back().stored);
  }

  void confirm_stored(uint64_t version) {
    const uint64_t previous_version = std::exchange(stored_version_, std::max(stored_version_, version));
    if (!dealing_) return;
    for (auto& [dealer, received] : dealing_->received) {
      for (ReceivedDeal& entry : received) {
        if (entry.store_version > previous_version) acknowledge(dealer, entry);
      }
    }
  }

  void advance(Instant now) {
    if (dealing_ && now >= dealing_->next_send_time) run_dealer(now);
    if (now >= next_request_time_) request_missing_keys(now);
  }

  std::vector<Command> take_commands() { return std::exchange(commands_, {}); }
  const execution::KeyRing& get_keys() const { return keys_; }

 private:
  struct Secret {
    StoredSecret stored;
    crypto::EpochPublicKeys keys;
  };

  struct ReceivedDeal {
    crypto::EpochPublicKeys keys;
    std::optional<uint64_t> store_version;  // absent if the secret did not match `keys`
    std::optional<Signature> signature;
  };

  // The work toward the key of one pending set, of which this validator is a member.
  struct Dealing {
    Hashed<PendingEpoch> pending;
    Instant start_time;
    Instant next_send_time;
    std::map<ValidatorIndex, std::vector<ReceivedDeal>> received;
    std::optional<Deal> own_deal;
    SignatureSet signatures;  // on `own_deal`
  };

  static Epoch get_epoch(const Secret& secret) { return secret.stored.epoch; }

  CommitteePtr find_committee(Epoch epoch) const {
    const auto found = committees_.find(epoch);
    return found != committees_.end() ? found->second : nullptr;
  }

  bool is_key_missing(const Committee& committee) const {
    return committee.get_info().keys && committee.find_validator(self_) != nullptr &&
           !keys_.has_key(committee.get_epoch());
  }

  // Until the epoch is announced, such a member's connection may have proven only the key that it retires.
  bool is_changing_key(ValidatorIndex index) const {
    const CommitteePtr current = find_committee(dealing_->pending.epoch - 1);
    const ValidatorInfo* member = current ? current->find_validator(index) : nullptr;
    return member != nullptr &&
           std::ranges::count(dealing_->pending.validators, member->consensus_key, &ValidatorInfo::consensus_key) == 0;
  }

  bool has_signed(ValidatorIndex index) const {
    return std::ranges::count(dealing_->signatures, index, &ValidatorSignature::signer) > 0;
  }

  uint64_t store_secrets() {
    StoreSecrets command{++requested_version_};
    for (const Secret& secret : secrets_) command.secrets.push_back(secret.stored);
    commands_.emplace_back(std::move(command));
    return requested_version_;
  }

  void publish_key(const StoredSecret& stored) {
    keys_ = keys_.with_secret(stored.epoch, stored.secret);
    if (const auto old_key = keys_.find_key(stored.epoch - 3)) old_key->clear_cache();
    commands_.emplace_back(PublishKeys{keys_});
  }

  void acknowledge(ValidatorIndex dealer, ReceivedDeal& entry) {
    if (!entry.store_version || *entry.store_version > stored_version_) return;
    const KeyAcknowledgement statement{dealing_->pending.hash, entry.keys};
    if (!entry.signature) entry.signature = key_.sign(compute_signing_hash(chain_id_, statement));
    send(dealer, DealReply{statement, *entry.signature});
  }

  template <class T>
  void send(ValidatorIndex recipient, const T& message) {
    if (recipient == self_) return handle(self_, message);
    commands_.emplace_back(SendMessage{recipient, message});
  }

  // Only members of the current set deal, because the announcement needs a lane. The first dealer rotates by epoch.
  std::optional<Instant> get_turn_time() const {
    const CommitteePtr current = find_committee(dealing_->pending.epoch - 1);
    if (!current || current->find_validator(self_) == nullptr || is_changing_key(self_)) return std::nullopt;
    std::vector<ValidatorIndex> dealers;
    for (const ValidatorInfo& member : dealing_->pending.validators) {
      if (current->find_validator(member.index) != nullptr && !is_changing_key(member.index))
        dealers.push_back(member.index);
    }
    const size_t rank =
        (std::ranges::find(dealers, self_) - dealers.begin() + current->get_epoch().value) % dealers.size();
    return dealing_->start_time + static_cast<int64_t>(rank) * dealer_timeout;
  }

  void run_dealer(Instant now) {
    Dealing& dealing = *dealing_;
    if (!dealing.own_deal) {
      const std::optional<Instant> turn_time = get_turn_time();
      if (!turn_time || now < *turn_time) return;
      const auto secret = crypto::EpochSecret::generate(random_);
      dealing.own_deal = Deal{{dealing.pending.hash, secret.derive_public_keys()}, secret};
    }
    if (has_pending_quorum(dealing.pending, dealing.signatures)) {
      const KeyAnnouncement announcement{dealing.own_deal->statement, dealing.signatures};
      commands_.emplace_back(SubmitRecord{sign_record(chain_id_, announcement, key_)});
      dealing.next_send_time = now + announcement_retry_interval;
      return;
    }
    dealing.next_send_time = now + retry_interval;
    for (const ValidatorInfo& member : dealing.pending.validators) {
      if (!has_signed(member.index) && !is_changing_key(member.index)) send(member.index, *dealing.own_deal);
    }
  }

  void request_missing_keys(Instant now) {
    next_request_time_ = now + retry_interval;
    for (const auto& [epoch, committee] : committees_) {
      if (!is_key_missing(*committee)) continue;
      const auto& members = committee->get_validators();
      for (size_t i = 0; i < std::min(requested_peer_count, members.size()); ++i) {
        const ValidatorIndex peer = members[(request_count_ * requested_peer_count + self_ + i) % members.size()].index;
        if (peer != self_) commands_.emplace_back(SendMessage{peer, SecretRequest{epoch}});
      }
    }
    ++request_count_;
  }

  ChainId chain_id_;
  ValidatorIndex self_;
  crypto::SigningKey key_;
  crypto::RandomSource& random_;
  std::vector<Command> commands_;

  Epoch oldest_epoch_;
  std::map<Epoch, CommitteePtr> committees_;
  std::vector<Secret> secrets_;
  execution::KeyRing keys_;  // the announced ones among `secrets_`
  uint64_t requested_version_ = 0;
  uint64_t stored_version_ = 0;

  std::optional<Dealing> dealing_;
  std::map<ValidatorIndex, Deal> early_deals_;
  Instant next_request_time_;
  size_t request_count_ = 0;
};

KeyDealer::KeyDealer(const ChainId& chain_id, ValidatorIndex self, const crypto::SigningKey& consensus_key,
                     crypto::RandomSource& random, const std::vector<StoredSecret>& stored)
    : machine_(std::make_unique<Machine>(chain_id, self, consensus_key, random, stored)) {}

KeyDealer::~KeyDealer() = default;

void KeyDealer::on_committee(const CommitteePtr& committee, Instant now) {
  machine_->add_committee(committee);
  machine_->advance(now);
}

void KeyDealer::on_pending_epoch(const std::optional<PendingEpoch>& pending, Instant now) {
  machine_->set_pending_epoch(pending, now);
  machine_->advance(now);
}

void KeyDealer::on_message(ValidatorIndex sender, const Message& message, Instant now) {
  std::visit([&](const auto& alternative) { machine_->handle(sender, alternative); }, message);
  machine_->advance(now);
}

void KeyDealer::on_secrets_stored(uint64_t version, Instant now) {
  machine_->confirm_stored(version);
  machine_->advance(now);
}

void KeyDealer::on_tick(Instant now) { machine_->advance(now); }

std::vector<Command> KeyDealer::take_commands() { return machine_->take_commands(); }

const execution::KeyRing& KeyDealer::get_keys() const { return machine_->get_keys(); }

}  // namespace tuvalo::epochs

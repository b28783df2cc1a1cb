#include "node/key_service.hpp"

#include "protocol/supported_version.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::node {

KeyService::KeyService(ValidatorContext& context, TaskRunner& disk, Handlers handlers)
    : context_(context),
      disk_(disk),
      handlers_(std::move(handlers)),
      store_(context.file_system, context.config.data_directory / "secrets",
             {context.config.storage_key, context.random}) {}

Result<> KeyService::load_secrets() {
  const storage::LoadedSecrets loaded = TUVALO_TRY(store_.load_secrets());
  for (const auto& [epoch, secret] : loaded.secrets) stored_secrets_.push_back({epoch, secret});
  return {};
}

void KeyService::on_committee(const protocol::CommitteePtr& committee) {
  // Without the epoch's key, none of its blocks executes while the validator stops.
  if (const auto supported = protocol::check_epoch_version(committee->get_info()); !supported) {
    return context_.fail(supported.error());
  }
  const Instant now = context_.clock.get_now();
  recent_committees_.push_back(committee);
  if (recent_committees_.size() > epochs::KeyDealer::retained_epoch_count) recent_committees_.pop_front();
  drain_.request();

  // A dealer acts for one identity, which changes when this validator joins or rotates its key.
  const Identity identity = find_identity(*committee, context_.config.consensus_keys);
  if (identity_ && (!identity.is_member() || (identity.index == identity_->index &&
                                              identity.key.get_public_key() == identity_->key.get_public_key()))) {
    return dealer_->on_committee(committee, now);
  }
  identity_ = identity;
  ++dealer_generation_;
  dealer_ = std::make_unique<epochs::KeyDealer>(committee->get_chain_id(), identity.index, identity.key,
                                                context_.random, stored_secrets_);
  for (const protocol::CommitteePtr& recent : recent_committees_) dealer_->on_committee(recent, now);
}

void KeyService::on_pending_epoch(const std::optional<protocol::PendingEpoch>& pending) {
  dealer_->on_pending_epoch(pending, context_.clock.get_now());
  drain_.request();
}

void KeyService::on_message(protocol::ValidatorIndex sender, const epochs::Message& message) {
  dealer_->on_message(sender, message, context_.clock.get_now());
  drain_.request();
}

void KeyService::on_tick(Instant now) {
  dealer_->on_tick(now);
  run_commands();
}

void KeyService::run_commands() {
  const Overloaded run_command{
      [&](epochs::SendMessage& send) { context_.transport.send({send.recipient}, std::move(send.message)); },
      [&](epochs::StoreSecrets& store) { store_secrets(store); },
      [&](epochs::SubmitRecord& submit) { handlers_.submit_record(std::move(submit.record)); },
      [&](epochs::PublishKeys& publish) { handlers_.on_keys(publish.keys); },
  };
  for (epochs::Command& command : dealer_->take_commands()) std::visit(run_command, command);
}

void KeyService::store_secrets(const epochs::StoreSecrets& command) {
  std::vector<storage::StoredSecret> added;
  protocol::Epoch first_epoch(command.secrets.empty() ? 0 : UINT32_MAX);
  for (const epochs::StoredSecret& entry : command.secrets) {
    first_epoch = std::min(first_epoch, entry.epoch);
    const auto is_same = [&](const auto& stored) {
      return stored.epoch == entry.epoch && stored.secret == entry.secret;
    };
    if (std::ranges::none_of(stored_secrets_, is_same)) added.push_back({entry.epoch, entry.secret});
  }
  stored_secrets_ = command.secrets;
  disk_.post([this, added, first_epoch, version = command.version, generation = dealer_generation_] {
    for (const storage::StoredSecret& secret : added) {
      if (const auto stored = store_.put_secret(secret); !stored) return context_.fail(stored.error());
    }
    if (const auto pruned = store_.prune(first_epoch); !pruned) return context_.fail(pruned.error());
    context_.core.post([this, version, generation] {
      if (generation == dealer_generation_) dealer_->on_secrets_stored(version, context_.clock.get_now());
      drain_.request();
    });
  });
}

}  // namespace tuvalo::node

#include "node/peer_transport.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::node {
namespace {

// Such a message does not wait for the other peers' sockets to be read.
bool is_awaited_by_trader(const PeerMessage& message) {
  const auto* inner = std::get_if<lanes::Message>(&message);
  return inner != nullptr && (std::holds_alternative<lanes::PromiseRequest>(*inner) ||
                              std::holds_alternative<protocol::SignedPromise>(*inner));
}

}  // namespace

PeerTransport::PeerTransport(net::Loop& core, net::Loop& mesh_loop, const Clock& clock, MeshOptions options,
                             MessageHandler on_message)
    : core_(core),
      mesh_loop_(mesh_loop),
      on_message_(std::move(on_message)),
      mesh_(mesh_loop, clock, std::move(options), std::bind_front(&PeerTransport::on_frame, this)) {}

void PeerTransport::set_peers(std::vector<protocol::ValidatorInfo> validators) {
  mesh_loop_.post([this, validators = std::move(validators)] { mesh_.set_peers(validators); });
}

void PeerTransport::send(std::vector<protocol::ValidatorIndex> recipients, PeerMessage message, bool is_deferrable) {
  get_outbox().messages.push_back({std::move(recipients), std::move(message), is_deferrable});
}

void PeerTransport::broadcast(PeerMessage message, bool is_deferrable) {
  get_outbox().messages.push_back({std::nullopt, std::move(message), is_deferrable});
}

void PeerTransport::flush_deferred() { get_outbox().needs_flush = true; }

PeerTransport::Outbox& PeerTransport::get_outbox() {
  if (!outbox_) {
    outbox_ = std::make_shared<Outbox>();
    core_.defer([this] { mesh_loop_.post([this, outbox = std::move(outbox_)] { transmit(*outbox); }); });
  }
  return *outbox_;
}

void PeerTransport::transmit(const Outbox& outbox) {
  for (const auto& [recipients, message, is_deferrable] : outbox.messages) {
    const auto frame = std::make_shared<const Bytes>(encode(message));
    if (recipients) {
      mesh_.send(*recipients, frame, is_deferrable);
    } else {
      mesh_.broadcast(frame, is_deferrable);
    }
  }
  if (outbox.needs_flush) mesh_.flush();
}

void PeerTransport::deliver_inbox() {
  if (!inbox_) return;
  core_.post([this, inbox = std::move(inbox_)] {
    for (Incoming& incoming : *inbox) on_message_(incoming.sender, std::move(incoming.message));
  });
}

void PeerTransport::on_frame(protocol::ValidatorIndex sender, ByteView frame, FrameCharge charge) {
  auto message = decode<PeerMessage>(frame);
  if (!message) return spdlog::debug("ignored a message of validator {}: {}", sender, message.error().message);
  if (!inbox_) {
    inbox_ = std::make_shared<std::vector<Incoming>>();
    mesh_loop_.post([this] { deliver_inbox(); });
  }
  if (is_awaited_by_trader(*message)) mesh_loop_.defer([this] { deliver_inbox(); });
  inbox_->push_back({sender, std::move(*message), std::move(charge)});
}

}  // namespace tuvalo::node

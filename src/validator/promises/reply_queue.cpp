#include "promises/reply_queue.hpp"

#include <algorithm>

namespace tuvalo::promises {
namespace {

// The reserved slot, and the previous one, whose last replies are signed after its cutoff.
constexpr size_t kept_slot_count = 2;

}  // namespace

protocol::Height get_required_height(protocol::Height promised_height) {
  return promised_height - std::min(promised_height.value, protocol::max_stream_wait_blocks + 1);
}

Slot ReplyQueue::get_slot(const PromiseReply& reply) { return promises::get_slot(reply.preconfirmation); }

void ReplyQueue::limit_height(const Slot& slot, protocol::Height height) {
  max_heights_[slot] = height;
  if (max_heights_.size() <= kept_slot_count) return;
  max_heights_.erase(max_heights_.begin());
  std::erase_if(replies_, [this](const PromiseReply& reply) {
    const bool is_obsolete = !max_heights_.contains(get_slot(reply));
    if (is_obsolete) order_count_ -= crypto::count_slots(reply.bundles);
    return is_obsolete;
  });
}

bool ReplyQueue::is_decided(const Slot& slot) const {
  const auto found = max_heights_.find(slot);
  return found != max_heights_.end() && get_required_height(found->second) <= gaps_.get_height();
}

bool ReplyQueue::can_execute(const Slot& slot, const crypto::SignedBundle& bundle) const {
  return protocol::decode_bundle_header(bundle.header).expiry.height >= max_heights_.at(slot) &&
         !gaps_.is_overtaken(bundle);
}

bool ReplyQueue::can_keep(const PromiseReply& reply) const {
  return std::ranges::all_of(reply.bundles,
                             [&](const auto& plain) { return can_execute(get_slot(reply), plain->bundle); });
}

void ReplyQueue::add_reply(PromiseReply reply) {
  order_count_ += crypto::count_slots(reply.bundles);
  const auto position = std::ranges::upper_bound(replies_, get_slot(reply), {}, get_slot);
  replies_.insert(position, std::move(reply));
  for (; order_count_ > max_queued_reply_order_count; replies_.pop_front())
    order_count_ -= crypto::count_slots(replies_.front().bundles);
}

std::vector<PromiseReply> ReplyQueue::take_replies(size_t max_count) {
  std::vector<PromiseReply> taken;
  for (auto entry = max_heights_.rbegin(); entry != max_heights_.rend(); ++entry) {
    if (!is_decided(entry->first)) continue;
    const auto [begin, end] = std::ranges::equal_range(replies_, entry->first, {}, get_slot);
    auto reply = end;
    while (reply != begin && taken.size() < max_count) {
      order_count_ -= crypto::count_slots((--reply)->bundles);
      if (can_keep(*reply)) taken.push_back(std::move(*reply));
    }
    replies_.erase(reply, end);
  }
  return taken;
}

}  // namespace tuvalo::promises

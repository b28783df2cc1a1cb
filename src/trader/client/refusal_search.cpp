#include "client/refusal_search.hpp"

namespace tuvalo::client {

using protocol::Height;
using protocol::Threshold;

constexpr Duration poll_interval = 10ms;
// A busy validator does not answer.
constexpr int64_t request_timeout_factor = 4;
constexpr Duration failure_retry_delay = 500ms;
// After this long, the answers of a quorum end a search even if they lack the blocks.
constexpr Duration min_failed_search_duration = 5s;
constexpr size_t max_active_search_count = 32;

void RefusalSearch::start_search(const Key& key) {
  const auto& [account, expiry_height] = key;
  const Height after_height = expiry_height - std::min(expiry_height.value, protocol::max_expiry_blocks + 1);
  const Height last_height = std::min(expiry_height, context_.accounts[account].stream->get_delivered_height());
  searches_.try_emplace(key, Search{context_.get_now(), after_height, last_height});
}

bool RefusalSearch::has_ended(const Search& search) const {
  if (context_.has_stake(search.finished_validators, Threshold::one_honest)) return true;
  return context_.get_now() - search.start_time >= min_failed_search_duration &&
         context_.has_stake(search.answering_validators, Threshold::quorum);
}

void RefusalSearch::poll(Duration reply_timeout) {
  if (searches_.empty() || context_.get_now() < next_poll_time_) return;
  const Instant now = context_.get_now();
  next_poll_time_ = now + poll_interval;
  std::erase_if(requests_, [&](const auto& entry) { return now >= entry.second.deadline; });
  size_t count = 0;
  for (auto entry = searches_.begin(); entry != searches_.end() && count < max_active_search_count;) {
    if (has_ended(entry->second)) {
      finished_keys_.insert(entry->first);
      entry = searches_.erase(entry);
    } else {
      send_requests(entry->first, entry->second, reply_timeout);
      ++entry;
      ++count;
    }
  }
}

void RefusalSearch::send_requests(const Key& key, Search& search, Duration reply_timeout) {
  const auto& [account, expiry_height] = key;
  // As much stake as is needed comes first, since a light client has those links from the drop statements.
  const bool asks_all = context_.get_now() - search.start_time >= reply_timeout && !links_.are_handshakes_slow();
  std::set<protocol::ValidatorIndex> reachable;
  for (const protocol::ValidatorInfo& validator : links_.get_targets()) {
    if (!asks_all && !links_.uses_leader_links() && context_.has_stake(reachable, Threshold::one_honest)) return;
    if (!links_.is_unreachable(validator.index)) reachable.insert(validator.index);
    if (search.finished_validators.contains(validator.index)) continue;
    Link* link = links_.find_ready_link(validator, reply_timeout);
    if (link == nullptr) continue;
    const auto request = requests_.find({account, validator.index});
    if (request != requests_.end() && request->second.link.lock().get() == link) continue;
    if (link->get_height() < search.last_height) {
      link->request_certified_status();
      continue;
    }
    const Height after = search.searched_heights.try_emplace(validator.index, search.first_after_height).first->second;
    link->log_in({&account, 1});
    link->send(protocol::UpdatesRequest{context_.accounts[account].id, after});
    requests_[{account, validator.index}] = {expiry_height, context_.get_now() + request_timeout_factor * reply_timeout,
                                             link->weak_from_this()};
  }
}

void RefusalSearch::on_updates_reply(const Link& link, AccountIndex account, const protocol::UpdatesReply& reply) {
  const auto request = link.get_validator() ? requests_.find({account, *link.get_validator()}) : requests_.end();
  if (request == requests_.end()) return;
  const protocol::ValidatorIndex validator = request->first.second;
  const auto found = searches_.find({account, request->second.expiry_height});
  // After a failure, the request's deadline paces the next one.
  request->second.deadline = context_.get_now() + failure_retry_delay;
  if (!reply.failure) requests_.erase(request);
  if (found == searches_.end()) return;
  Search& search = found->second;
  search.answering_validators.insert(validator);
  if (reply.failure) return;
  Height& searched_height = search.searched_heights.try_emplace(validator, search.first_after_height).first->second;
  searched_height = reply.blocks.empty() ? search.last_height : reply.blocks.back().certificate.header.height;
  if (searched_height >= search.last_height) search.finished_validators.insert(validator);
}

}  // namespace tuvalo::client

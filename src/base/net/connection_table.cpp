#include "net/connection_table.hpp"

#include <utility>

namespace tuvalo::net {

ConnectionTable::Slot::~Slot() {
  const std::lock_guard lock(table_.mutex_);
  if (usage_.connection_count > 0) release();
}

void ConnectionTable::Slot::release() {
  for (Usage* usage : {&table_.total_, &host_->second, &usage_}) {
    --usage->connection_count;
    usage->response_bytes -= usage_.response_bytes;
  }
  if (host_->second.connection_count == 0) table_.hosts_.erase(host_);
  table_.slots_.erase(position_);
}

void ConnectionTable::Slot::mark_waiting(size_t response_bytes, Task evict) {
  const std::lock_guard lock(table_.mutex_);
  if (usage_.connection_count == 0) return;
  for (Usage* usage : {&table_.total_, &host_->second, &usage_})
    usage->response_bytes += response_bytes - usage_.response_bytes;
  evict_ = std::move(evict);
  table_.slots_.splice(table_.slots_.end(), table_.slots_, position_);
  // A response above the limit is sent alone. A small one does not evict it, or any health check would.
  if (response_bytes <= table_.limits_.response_bytes / table_.limits_.connection_count) return;
  while (table_.total_.response_bytes > table_.limits_.response_bytes) {
    if (!table_.evict_one(&Usage::response_bytes, this)) return;
  }
}

std::unique_ptr<ConnectionTable::Slot> ConnectionTable::add_connection(const std::string& host) {
  const std::lock_guard lock(mutex_);
  if (total_.connection_count >= limits_.connection_count && !evict_one(&Usage::connection_count, nullptr))
    return nullptr;
  const auto entry = hosts_.try_emplace(host).first;
  ++entry->second.connection_count;
  ++total_.connection_count;
  return std::make_unique<Slot>(*this, entry);
}

bool ConnectionTable::evict_one(size_t Usage::* resource, const Slot* spared) {
  Slot* victim = nullptr;
  for (Slot* slot : slots_) {
    if (slot == spared || !slot->evict_ || slot->usage_.*resource == 0) continue;
    if (victim == nullptr || slot->host_->second.*resource > victim->host_->second.*resource) victim = slot;
  }
  if (victim == nullptr) return false;
  victim->release();
  victim->evict_();
  return true;
}

}  // namespace tuvalo::net

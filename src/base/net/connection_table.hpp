// Bounds a server's connections and its unsent response bytes. Past a limit it evicts a connection that waits for its
// client: of the host that holds most of that resource, the one that has waited longest. Idle and slow clients
// therefore never lock out a prompt one.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "util/task_runner.hpp"

namespace tuvalo::net {

// Thread-safe. It must outlive its slots.
class ConnectionTable {
  struct Usage {
    size_t connection_count = 0;
    size_t response_bytes = 0;
  };
  using Hosts = std::map<std::string, Usage>;

 public:
  // Counts toward the limits until it is evicted or destroyed. It starts out busy.
  class Slot {
   public:
    Slot(ConnectionTable& table, Hosts::iterator host)
        : table_(table), host_(host), position_(table.slots_.insert(table.slots_.end(), this)) {}
    Slot(const Slot&) = delete;
    ~Slot();

    // The connection waits for its client. `evict` runs on any thread, and must not use the table.
    void mark_waiting(size_t response_bytes, Task evict);
    // The connection waits for the server, and is not evicted.
    void mark_busy() { mark_waiting(0, {}); }

   private:
    friend class ConnectionTable;

    void release();

    ConnectionTable& table_;
    Hosts::iterator host_;
    std::list<Slot*>::iterator position_;
    Usage usage_{.connection_count = 1};  // zero once released
    Task evict_;
  };

  ConnectionTable(size_t max_connection_count, size_t max_response_bytes)
      : limits_{max_connection_count, max_response_bytes} {}

  // Null if the table is full of busy connections.
  std::unique_ptr<Slot> add_connection(const std::string& host);

 private:
  bool evict_one(size_t Usage::* resource, const Slot* spared);

  std::mutex mutex_;
  Usage limits_;
  Usage total_;
  Hosts hosts_;
  std::list<Slot*> slots_;  // in order of their last change
};

}  // namespace tuvalo::net

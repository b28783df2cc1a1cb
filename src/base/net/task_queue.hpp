// A first-in, first-out task queue whose producers take no lock. A background thread can lose its core for a long
// time, and must not hold anything that a latency-critical thread needs when it does.
#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "util/task_runner.hpp"

namespace tuvalo::net {

class TaskQueue {
 public:
  TaskQueue() = default;
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;
  ~TaskQueue() { clear(); }

  // May be called from any thread.
  void push(Task task) {
    auto* node = new Node{std::move(task), pushed_.load(std::memory_order_relaxed)};
    while (!pushed_.compare_exchange_weak(node->next, node)) {
    }
  }

  // The functions below are for one consumer at a time.

  bool is_empty() const { return collected_ == nullptr && pushed_.load() == nullptr; }

  // Makes the tasks pushed so far visible to pop(), unless earlier ones are still waiting.
  void collect() {
    if (collected_ != nullptr) return;
    for (Node* node = pushed_.exchange(nullptr); node != nullptr;) {
      Node* older = std::exchange(node->next, collected_);
      collected_ = std::exchange(node, older);
    }
  }

  // Returns the oldest collected task, or an empty function.
  Task pop() {
    if (collected_ == nullptr) return {};
    const std::unique_ptr<Node> node(std::exchange(collected_, collected_->next));
    return std::move(node->task);
  }

  void clear() {
    for (collect(); collected_ != nullptr; collect()) pop();
  }

 private:
  struct Node {
    Task task;
    Node* next;
  };

  alignas(64) std::atomic<Node*> pushed_ = nullptr;  // Newest first.
  alignas(64) Node* collected_ = nullptr;            // Oldest first.
};

}  // namespace tuvalo::net

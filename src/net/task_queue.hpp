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

  // May be called from any thread. Returns true for the first push since the last collect().
  bool push(Task task) {
    auto* node = new Node{std::move(task), nullptr};
    Node* newest = pushed_.load(std::memory_order_relaxed);
    do {
      node->next = newest;
    } while (!pushed_.compare_exchange_weak(newest, node, std::memory_order_release, std::memory_order_relaxed));
    return newest == nullptr;
  }

  // The functions below are for one consumer at a time.

  // Makes the tasks pushed so far visible to pop(), unless earlier ones are still waiting.
  void collect() {
    if (collected_ != nullptr) return;
    for (Node* node = pushed_.exchange(nullptr, std::memory_order_acquire); node != nullptr;) {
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

// Lets concurrent callers share one read, which starts after each of them.
#pragma once

#include <functional>
#include <utility>
#include <vector>

namespace tuvalo::gateway {

template <class Value>
class SharedRead {
 public:
  using Handler = std::function<void(const Value&)>;

  // `start_read` calls its handler once, in a later task.
  explicit SharedRead(std::function<void(Handler)> start_read) : start_read_(std::move(start_read)) {}

  bool is_running() const { return is_running_; }
  // Handlers are called in the order in which they were added.
  void add_reader(Handler on_read) {
    readers_.push_back(std::move(on_read));
    start_next_read();
  }

 private:
  void start_next_read() {
    if (readers_.empty() || std::exchange(is_running_, true)) return;
    start_read_([this, readers = std::exchange(readers_, {})](const Value& value) {
      for (const Handler& on_read : readers) on_read(value);
      is_running_ = false;
      start_next_read();
    });
  }

  std::function<void(Handler)> start_read_;
  std::vector<Handler> readers_;
  bool is_running_ = false;
};

}  // namespace tuvalo::gateway

// A parallel loop that passes on exceptions.
#pragma once

#include <atomic>
#include <future>
#include <vector>

namespace tuvalo::audit {

template <class Body>
void run_parallel(size_t count, size_t thread_count, const Body& body) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> workers(std::min(count, thread_count));
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < count; index = next_index++) body(index);
    });
  }
  for (auto& worker : workers) worker.get();
}

}  // namespace tuvalo::audit

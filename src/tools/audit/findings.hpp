// What an audit found: violations of the promises, and counts of what it checked. Thread-safe.
#pragma once

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace tuvalo::audit {

// P1 to P5 of docs/promises.md. `unverified` is evidence that is missing, which fails an audit too.
enum class Promise : uint8_t { unverified, finality, determinism, no_silence, safe_halt, privacy };

using Histogram = std::map<uint64_t, uint64_t>;  // From a value to its count.

class Findings {
 public:
  // One fault can break a check for every order, so each check keeps only its first few messages.
  static constexpr uint64_t max_messages_per_check = 3;

  template <class... Args>
  void add_violation(Promise promise, fmt::format_string<Args...> format, Args&&... arguments) {
    const std::lock_guard lock(mutex_);
    ++violation_count_;
    if (++check_counts_[fmt::string_view(format).data()] > max_messages_per_check) return;
    const std::string text = fmt::format(format, std::forward<Args>(arguments)...);
    messages_.push_back(promise == Promise::unverified
                            ? "P2 cannot be verified: " + text
                            : fmt::format("P{} violated: {}", static_cast<int>(promise), text));
  }

  void add_note(const std::string& text) {
    const std::lock_guard lock(mutex_);
    notes_.push_back(text);
  }

  void add_count(const std::string& name, uint64_t count) {
    const std::lock_guard lock(mutex_);
    counts_[name] += count;
  }

  void add_histogram(const std::string& name, const Histogram& histogram) {
    const std::lock_guard lock(mutex_);
    for (const auto& [value, count] : histogram) histograms_[name][value] += count;
  }

  // These require that no other thread is adding.
  uint64_t get_violation_count() const { return violation_count_; }
  const std::vector<std::string>& get_messages() const { return messages_; }
  const std::vector<std::string>& get_notes() const { return notes_; }
  const std::map<std::string, uint64_t>& get_counts() const { return counts_; }
  uint64_t get_count(const std::string& name) const { return counts_.contains(name) ? counts_.at(name) : 0; }
  const std::map<std::string, Histogram>& get_histograms() const { return histograms_; }

 private:
  std::mutex mutex_;
  uint64_t violation_count_ = 0;
  std::map<const char*, uint64_t> check_counts_;  // By format string.
  std::vector<std::string> messages_;
  std::vector<std::string> notes_;
  std::map<std::string, uint64_t> counts_;
  std::map<std::string, Histogram> histograms_;
};

}  // namespace tuvalo::audit

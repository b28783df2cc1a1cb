#include "load/histogram.hpp"

#include <numeric>

namespace tuvalo::load {
namespace {

// Each power of two is split into 128 buckets.
constexpr int precision_bits = 7;

constexpr size_t get_bucket_index(uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - precision_bits - 1);
  return (static_cast<size_t>(shift) << precision_bits) + (value >> shift);
}

constexpr Duration get_bucket_maximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> precision_bits, 1) - 1;
  return Duration(((index - (shift << precision_bits) + 1) << shift) - 1);
}

}  // namespace

void Histogram::record(Duration latency) {
  latency = std::max(latency, Duration::zero());
  const size_t index = get_bucket_index(latency.count());
  if (index >= counts_.size()) counts_.resize(index + 1);
  ++counts_[index];
  max_ = std::max(max_, latency);
}

void Histogram::merge(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t index = 0; index < other.counts_.size(); ++index) counts_[index] += other.counts_[index];
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::get_count() const { return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0}); }

std::optional<Duration> Histogram::compute_quantile(uint32_t per_mille, uint64_t population) const {
  if (population == 0) return {};
  const uint64_t rank = std::max<uint64_t>(1, (population * per_mille + 999) / 1000);
  uint64_t count = 0;
  for (size_t index = 0; index < counts_.size(); ++index) {
    count += counts_[index];
    if (count >= rank) return std::min(get_bucket_maximum(index), max_);
  }
  return {};
}

void Histogram::decode_from(Decoder& decoder) {
  decoder.read(counts_, max_);
  if (counts_.size() > get_bucket_index(INT64_MAX) + 1) decoder.fail("a histogram has too many buckets");
}

}  // namespace tuvalo::load

// A latency histogram that merges exactly across threads and hosts. A quantile is never below the true value, and at
// most 0.8% above it.
#pragma once

#include "util/codec.hpp"
#include "util/time.hpp"

namespace tuvalo::load {

class Histogram {
 public:
  // A negative `latency` counts as zero.
  void record(Duration latency);
  void merge(const Histogram& other);
  uint64_t get_count() const;

  // The quantile `per_mille` / 1000 of `population` samples, of which those never recorded are infinite. Returns
  // nothing if it is infinite or `population` is zero.
  std::optional<Duration> compute_quantile(uint32_t per_mille, uint64_t population) const;

  void encode_to(Encoder& encoder) const { encoder.write(counts_, max_); }
  void decode_from(Decoder& decoder);

 private:
  std::vector<uint32_t> counts_;
  Duration max_{};
};

}  // namespace tuvalo::load

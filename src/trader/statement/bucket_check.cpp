#include "statement/bucket_check.hpp"

#include <cmath>
#include <set>

#include "crypto/random.hpp"

namespace tuvalo::statement {
namespace {

struct SampleRound {
  double output_count = 0;     // that the observer's count implies
  double min_found_share = 0;  // with which an epoch passes, and skips the later round
};
// An honest epoch fails the first once in 5 times, and the second once in 10^9. One whose buckets are 16 times too
// small passes either less than once in 50,000 times.
constexpr std::array sample_rounds{SampleRound{8, 0.75}, SampleRound{64, 1.0 / 3}};

struct Sample {
  BucketPlan plan;
  std::set<uint64_t> prefixes{};
  std::set<crypto::StealthTag> found_tags{};

  double compute_expected_count() const { return plan.bucket_size * static_cast<double>(prefixes.size()); }
};
using Samples = std::map<protocol::Epoch, Sample>;

// Removes as many of `plans` as fit in one request.
Samples draw_samples(std::vector<BucketPlan>& plans, double output_count) {
  Samples samples;
  size_t total_bucket_count = 0;
  for (double total_output_count = 0; !plans.empty() && 2 * total_output_count < api::max_lookup_output_count;
       plans.pop_back()) {
    Sample sample{plans.back()};
    const uint64_t prefix_count = uint64_t{1} << sample.plan.bit_count;
    const uint64_t bucket_count =
        std::min(prefix_count, static_cast<uint64_t>(std::ceil(output_count / sample.plan.bucket_size)));
    total_bucket_count += bucket_count;
    if (total_bucket_count > api::max_lookup_bucket_count) break;
    while (sample.prefixes.size() < bucket_count)
      sample.prefixes.insert(crypto::get_system_random().generate_u64() % prefix_count);
    total_output_count += sample.compute_expected_count();
    samples.emplace(plans.back().epoch, std::move(sample));
  }
  return samples;
}

Result<> look_up_samples(api::ApiClient& observer, const protocol::Hashed<protocol::ResultHeader>& tip,
                         Samples& samples) {
  api::LookupRequest request{tip.height};
  for (const auto& [epoch, sample] : samples) {
    for (const uint64_t bits : sample.prefixes) request.buckets.push_back({epoch, {sample.plan.bit_count, bits}});
  }
  const api::LookupReply reply = TUVALO_TRY(observer.look_up_buckets(request));
  for (const api::ProvenHeight& proven : reply) {
    TUVALO_TRY(api::check_proven_height(proven, tip));
    const auto found = samples.find(proven.header.epoch);
    if (found == samples.end()) continue;
    Sample& sample = found->second;
    for (const auto& [output, path] : proven.outputs) {
      if (sample.prefixes.contains(api::TagPrefix::from_tag(output.tag, sample.plan.bit_count).bits))
        sample.found_tags.insert(output.tag);
    }
  }
  return {};
}

}  // namespace

Result<> check_bucket_sizes(api::ApiClient& observer, const protocol::Hashed<protocol::ResultHeader>& tip,
                            std::vector<BucketPlan> plans) {
  std::erase_if(plans, [](const BucketPlan& plan) { return plan.bit_count == 0; });
  for (const auto& [output_count, min_found_share] : sample_rounds) {
    for (std::vector<BucketPlan> unchecked = std::exchange(plans, {}); !unchecked.empty();) {
      Samples samples = draw_samples(unchecked, output_count);
      TUVALO_TRY(look_up_samples(observer, tip, samples));
      for (const auto& [epoch, sample] : samples) {
        if (static_cast<double>(sample.found_tags.size()) < min_found_share * sample.compute_expected_count())
          plans.push_back(sample.plan);
      }
    }
  }
  if (plans.empty()) return {};
  return make_error("it omitted outputs of epoch {} or overstated their number", plans.front().epoch);
}

}  // namespace tuvalo::statement

// Checks an observer's output counts with random prefixes, before any prefix of the account is sent. An overstated
// count would draw prefixes so long that they identify the account's outputs.
#pragma once

#include "api/api_client.hpp"

namespace tuvalo::statement {

struct BucketPlan {
  protocol::Epoch epoch;
  uint8_t bit_count = 0;
  double bucket_size = 0;  // that the observer's output count implies
};

// Fails if the buckets of an epoch hold under a third of `bucket_size` outputs that are proven against `tip`.
[[nodiscard]] Result<> check_bucket_sizes(api::ApiClient& observer, const protocol::Hashed<protocol::ResultHeader>& tip,
                                          std::vector<BucketPlan> plans);

}  // namespace tuvalo::statement

// The part of P5 that a record of one run can show, and that every settlement has its stealth output.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <span>

#include "audit/cluster_reader.hpp"
#include "audit/history.hpp"

namespace tuvalo::audit {

// Checks one block's outputs and envelopes against what its traders were told.
void check_published_data(const CertifiedBlock& block, std::span<const HeightRecords> records, Findings& findings);

// Finds a tag or an address that two outputs of the chain share.
class OutputRegistry {
 public:
  void add_outputs(const PublishedResult& result, Findings& findings);

 private:
  boost::unordered_flat_set<std::pair<uint64_t, uint64_t>> prefixes_;
};

}  // namespace tuvalo::audit

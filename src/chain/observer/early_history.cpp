#include "observer/early_history.hpp"

#include <spdlog/spdlog.h>

#include "protocol/signature_checker.hpp"
#include "segments/result_verification.hpp"

namespace tuvalo::observer {

using protocol::Height;

EarlyHistory::EarlyHistory(protocol::CommitteePtr genesis_committee, Archive& archive,
                           std::vector<segments::SegmentArchive> segment_archives,
                           std::vector<api::ApiClient> upstreams, WorkerPool& pool)
    : genesis_committee_(std::move(genesis_committee)),
      archive_(archive),
      pool_(pool),
      reader_(genesis_committee_, archive.get_results(), std::move(segment_archives), pool),
      upstreams_(std::move(upstreams)),
      last_errors_(upstreams_.size()) {}

// The archive holds the proof of every epoch up to its checkpoint's.
Result<std::vector<api::PublishedResult>> EarlyHistory::fetch_verified_results(api::ApiClient& upstream, Height first) {
  const uint64_t count = std::min<uint64_t>((archive_.get_progress().first_height - first).value, api::max_range_count);
  segments::Committees committees{{protocol::Epoch(0), genesis_committee_}};
  const auto load_committee = [&](protocol::Epoch epoch) -> Result<protocol::CommitteePtr> {
    if (committees.contains(epoch)) return committees.at(epoch);
    const protocol::EpochProof proof = TUVALO_TRY(archive_.get_results().get_epoch_proof(epoch));
    return committees[epoch] = TUVALO_TRY(protocol::Committee::create(genesis_committee_->get_chain_id(), proof.info));
  };
  const auto check = [&](const protocol::ResultCertificate& certificate) -> Result<> {
    const protocol::CommitteePtr committee = TUVALO_TRY(load_committee(certificate.header.epoch));
    return protocol::SignatureChecker().check(*committee, certificate.get_statement(), certificate.signatures,
                                              protocol::Threshold::one_honest);
  };
  std::vector<api::PublishedResult> results = TUVALO_TRY(upstream.get_results(first, count, true, check));
  if (results.empty()) return make_error("it lacks that height");
  for (const api::PublishedResult& result : results) TUVALO_TRY(load_committee(result.certificate.header.epoch));
  TUVALO_TRY(segments::verify_results(results, committees, pool_));
  return results;
}

std::vector<api::PublishedResult> EarlyHistory::fetch_from_next_upstream(Height first) {
  if (upstreams_.empty()) return {};
  api::ApiClient& upstream = upstreams_[upstream_index_];
  Result<std::vector<api::PublishedResult>> results = fetch_verified_results(upstream, first);
  if (results) return std::move(*results);
  if (const std::string& message = results.error().message;
      std::exchange(last_errors_[upstream_index_], message) != message) {
    spdlog::warn("no archive has height {}, and upstream {} failed: {}", first, upstream.get_url(), message);
  }
  upstream_index_ = (upstream_index_ + 1) % upstreams_.size();
  return {};
}

StorageResult<bool> EarlyHistory::store_next_results() {
  const std::optional<Height> height = archive_.get_next_early_height();
  if (!height) return false;
  std::span<const api::PublishedResult> results = TUVALO_TRY(reader_.read_results(*height));
  std::vector<api::PublishedResult> fetched;
  if (results.empty()) results = fetched = fetch_from_next_upstream(*height);
  for (const api::PublishedResult& result : results) {
    TUVALO_TRY(archive_.append_early_result({result, api::build_output_tree(result.outputs)}));
    if (archive_.get_next_early_height()) continue;
    spdlog::info("the backfill has stored all heights up to {}", result.block->height);
    break;
  }
  return !results.empty();
}

}  // namespace tuvalo::observer

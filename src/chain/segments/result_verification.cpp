#include "segments/result_verification.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::segments {

Result<> verify_results(std::span<const api::PublishedResult> results, const Committees& committees, WorkerPool& pool) {
  constexpr size_t heights_per_task = 64;
  const auto verify_range = [&](std::span<const api::PublishedResult> range) -> Result<> {
    protocol::SignatureChecker checker;
    for (const api::PublishedResult& result : range) {
      const auto& [header, signatures] = result.certificate;
      const auto found = committees.find(header.epoch);
      if (found == committees.end()) return make_error("it lacks the proof of epoch {}", header.epoch);
      const Result<> checked = checker.check(*found->second, result.certificate.get_statement(), signatures,
                                             protocol::Threshold::one_honest);
      if (!checked)
        return make_error("the certificate of height {} is invalid: {}", header.height, checked.error().message);
      TUVALO_TRY(api::check_published_result(result, api::build_output_tree(result.outputs)));
    }
    return {};
  };
  std::vector<Result<>> outcomes((results.size() + heights_per_task - 1) / heights_per_task);
  pool.run_for_each(outcomes.size(), 1, [&](size_t task) {
    const auto rest = results.subspan(task * heights_per_task);
    outcomes[task] = verify_range(rest.first(std::min(heights_per_task, rest.size())));
  });
  for (Result<>& outcome : outcomes) TUVALO_TRY(outcome);
  return {};
}

}  // namespace tuvalo::segments

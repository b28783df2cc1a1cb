#include "ledger/history_repairer.hpp"

#include <spdlog/spdlog.h>

#include "storage/format.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

constexpr Duration scan_interval = 1s;
// Per scan. It is three times the rate at which history grows.
constexpr uint64_t scrub_height_count = 64;

namespace {

storage::Path get_lost_gap_path(const Context& context) { return context.options.directory / "lost-history"; }

// Without a readable file, every member is asked again.
std::vector<HistoryGap> read_lost_gaps(const Context& context) {
  const auto payload =
      storage::read_framed_file(context.file_system, storage::FrameType::lost_history, get_lost_gap_path(context));
  return decode<std::vector<HistoryGap>>(payload.value_or(Bytes())).value_or(std::vector<HistoryGap>());
}

}  // namespace

HistoryRepairer::HistoryRepairer(Context& context)
    : context_(context), backfill_(context.peers, read_lost_gaps(context)) {}

void HistoryRepairer::add_epoch_proof(const EpochProof& proof) {
  epoch_proofs_.push_back(std::make_shared<const EpochProof>(proof));
}

void HistoryRepairer::save_lost_gaps() {
  if (saved_lost_gaps_ == backfill_.get_lost_gaps()) return;
  saved_lost_gaps_ = backfill_.get_lost_gaps();
  context_.runners.archive.post([this, frame = make_frame(storage::FrameType::lost_history, encode(saved_lost_gaps_))] {
    context_.check_write(context_.file_system.replace_file(get_lost_gap_path(context_), frame));
  });
}

void HistoryRepairer::on_tick(const TrustedRoot& newest) {
  const bool is_due =
      context_.clock.get_now() >= scan_at_ || (backfill_.is_idle() && has_pass_stored_heights_ && !is_throttled_);
  if (is_due && !is_scanning_) scan_store(newest);
  request_missing();
}

void HistoryRepairer::invalidate_status() {
  status_.is_backfilling = true;
  is_scan_outdated_ = is_scanning_;
  scan_at_ = {};
}

void HistoryRepairer::scan_store(const TrustedRoot& newest) {
  is_scanning_ = true;
  scan_at_ = context_.clock.get_now() + scan_interval;
  const bool starts_pass = backfill_.is_idle();
  // An operator may erase a peer's copy as soon as the status says that this one is complete.
  const bool needs_sync = starts_pass && std::exchange(has_pass_stored_heights_, false);
  if (scrub_height_ < context_.results->get_first_result_height()) scrub_height_ = newest.height;
  const HeightRange scrubbed{scrub_height_ - std::min(scrub_height_.value, scrub_height_count) + 1, scrub_height_};
  scrub_height_ = scrubbed.first - 1;
  save_lost_gaps();
  // On the archive runner, so that every block up to `newest` has been stored first.
  context_.run_task(
      context_.runners.archive,
      [=, this, epoch_proofs = epoch_proofs_, committees = context_.committees] {
        scrub_epoch_index_ = scrub_epoch_proofs(context_, epoch_proofs, scrub_epoch_index_);
        if (needs_sync) context_.check_write(context_.results->sync());
        scrub_history(context_, scrubbed, committees);
        const storage::ResultStore& store = *context_.results;
        const Height first_update_height =
            std::max(store.get_first_update_height(), context_.get_first_useful_update_height(newest.height));
        return Scan{find_history_gaps(store, newest.height, first_update_height), first_update_height,
                    Height(store.get_heights(storage::ResultPart::updates).get_first().value_or(0))};
      },
      [=, this](Scan scan) {
        is_scanning_ = false;
        if (!std::exchange(is_scan_outdated_, false) && !context_.has_failed)
          on_scanned(newest, std::move(scan), starts_pass);
      });
}

void HistoryRepairer::on_scanned(const TrustedRoot& newest, Scan scan, bool starts_pass) {
  HistoryStatus status{context_.results->get_first_result_height(), scan.first_update_height, 0,
                       has_pass_stored_heights_};
  bool has_fillable_gap = false;
  for (const HistoryGap& gap : scan.gaps) {
    if (gap.part == HistoryPart::results) status.start_height = std::max(status.start_height, gap.last + 1);
    status.update_start_height = std::max(status.update_start_height, gap.last + 1);
    const bool is_lost = backfill_.is_lost(gap);
    const bool is_pruned_everywhere = is_lost && gap.part == HistoryPart::updates &&
                                      gap.last < scan.oldest_update_height && !backfill_.has_unconfirmed_reply(gap);
    if (!is_pruned_everywhere) status.missing_block_count += (gap.last - gap.first).value + 1;
    if (is_lost && gap.part == HistoryPart::results && gap.first <= context_.results->get_first_result_height())
      status.first_held_height = gap.last + 1;
    status.is_backfilling |= !is_lost;
    has_fillable_gap |= !is_lost;
  }
  if (status_.is_backfilling && !status.is_backfilling && status_.missing_block_count > 0 && !has_fillable_gap) {
    spdlog::log(status.missing_block_count == 0 ? spdlog::level::info : spdlog::level::err,
                "backfill has ended; {} heights are missing on every validator", status.missing_block_count);
  }
  status_ = status;
  if (!starts_pass) return;

  const Committee& committee = context_.committees.get_newest();
  std::vector<ValidatorIndex> members;
  std::ranges::transform(committee.get_validators(), std::back_inserter(members), &ValidatorInfo::index);
  if (const std::optional<Member> self = context_.find_member(committee)) std::erase(members, self->index);
  pass_root_ = newest;
  backfill_.start_pass(std::move(scan.gaps), std::move(members));
  request_missing();
}

void HistoryRepairer::on_reply(ValidatorIndex peer, const HistoryReply& reply) {
  Outbox outbox;
  std::optional<FetchedHistory> fetched = backfill_.on_reply(peer, reply, context_.clock.get_now(), outbox);
  context_.send_messages(std::move(outbox));
  if (fetched) store_history(std::move(*fetched));
}

void HistoryRepairer::store_history(FetchedHistory fetched) {
  const std::optional<ValidatorIndex> peer = fetched.peer;
  const bool is_expired = fetched.request.part == HistoryPart::results &&
                          fetched.request.last_height < context_.archived.first_needed_height;
  context_.run_task(
      context_.runners.archive,
      [this, fetched = std::move(fetched), root = pass_root_, committees = context_.committees, keys = keys_] {
        return store_fetched_history(context_, fetched, root, committees, keys, votes_);
      },
      [this, peer, is_expired](HistoryCheck check) {
        context_.counters.backfilled_height_count += check.stored_height_count;
        has_pass_stored_heights_ |= check.stored_height_count > 0;
        // A peer may hold more than fits here, so expired results take one reply per scan while the archives are
        // checked.
        is_throttled_ = is_expired && check.stored_height_count > 0;
        check.is_pruned |= is_throttled_;
        if (peer) backfill_.on_history_checked(*peer, check, context_.clock.get_now());
        request_missing();
      });
}

void HistoryRepairer::request_missing() {
  Outbox outbox;
  backfill_.request_missing(context_.clock.get_now(), outbox);
  context_.send_messages(std::move(outbox));
}

}  // namespace tuvalo::ledger

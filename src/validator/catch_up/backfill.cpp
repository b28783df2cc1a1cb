#include "catch_up/backfill.hpp"

namespace tuvalo::catch_up {

using namespace protocol;

namespace {

bool overlaps(const HistoryGap& left, const HistoryGap& right) {
  return left.part == right.part && left.first <= right.last && right.first <= left.last;
}

}  // namespace

void Backfill::start_pass(std::vector<HistoryGap> gaps, std::vector<ValidatorIndex> members) {
  gaps_ = std::move(gaps);
  members_ = std::move(members);
  for (const HistoryGap& lost : std::exchange(lost_gaps_, {})) {
    for (const HistoryGap& gap : gaps_) {
      if (overlaps(lost, gap))
        lost_gaps_.push_back({{std::max(lost.first, gap.first), std::min(lost.last, gap.last)}, gap.part});
    }
  }
}

bool Backfill::is_lost(const HistoryGap& gap) const {
  return std::ranges::any_of(lost_gaps_, [&](const HistoryGap& lost) {
    return lost.part == gap.part && lost.first <= gap.first && lost.last >= gap.last;
  });
}

bool Backfill::has_unconfirmed_reply(const HistoryGap& gap) const {
  return unconfirmed_gap_ && overlaps(*unconfirmed_gap_, gap);
}

void Backfill::request_missing(Instant now, Outbox& outbox) {
  if (is_idle() || is_checking_) return;
  give_up_at_ = std::min(give_up_at_, now + range_timeout_);
  const HistoryGap gap = gaps_.back();
  const auto is_untried = [&](ValidatorIndex peer, uint64_t /*item*/) {
    return !std::ranges::count(tried_peers_, peer);
  };
  const bool has_option = std::ranges::any_of(peers_.get_peers(), [&](ValidatorIndex peer) {
    return is_untried(peer, 0) || scheduler_.is_pending({peer, gap.last.value});
  });
  if (has_option && now >= give_up_at_) range_timeout_ = std::min(2 * range_timeout_, max_range_timeout);
  if (!has_option || now >= give_up_at_) return skip_gap();

  const std::array items{gap.last.value};
  for (const ScheduledRequest request :
       scheduler_.schedule(items, peers_.get_peers(), is_untried, now, peers_.get_links())) {
    tried_peers_.push_back(request.peer);
    outbox.push_back({request.peer, make_request(0)});
  }
}

std::optional<FetchedHistory> Backfill::on_reply(ValidatorIndex peer, const HistoryReply& reply, Instant now,
                                                 Outbox& outbox) {
  const ScheduledRequest request{peer, reply.request.last_height.value};
  Bytes& encoding = partial_replies_[peer];
  if (is_idle() || is_checking_ || !scheduler_.is_awaited(request) || reply.request != make_request(encoding.size())) {
    scheduler_.finish(request, RequestOutcome::succeeded, now);
    return std::nullopt;
  }
  const size_t byte_count = encoding.size() + reply.slice.size();
  const bool is_last = byte_count == reply.total_bytes;
  if (reply.total_bytes == 0) {
    const Height lower_height = decode<Height>(reply.slice).value_or(Height(0));
    peers_without_range_[peer] = lower_height < reply.request.last_height ? lower_height : Height(0);
    scheduler_.finish(request, RequestOutcome::unavailable, now);
    return std::nullopt;
  }
  if (reply.total_bytes > max_history_bytes || byte_count > reply.total_bytes ||
      (!is_last && reply.slice.size() < reply_bytes)) {
    scheduler_.finish(request, RequestOutcome::failed, now);
    return std::nullopt;
  }
  encoding.insert(encoding.end(), reply.slice.begin(), reply.slice.end());
  if (!is_last) {
    scheduler_.record_progress(request, now);
    give_up_at_ = Instant::max();
    outbox.push_back({peer, make_request(byte_count)});
    return std::nullopt;
  }
  scheduler_.finish(request, RequestOutcome::succeeded, now);
  is_checking_ = true;
  return FetchedHistory{make_request(0), std::move(encoding), peer};
}

void Backfill::on_history_checked(ValidatorIndex peer, HistoryCheck check, Instant now) {
  is_checking_ = false;
  if (check.is_pruned) return advance(gaps_.back().last.value);
  if (check.stored_height_count > 0) return advance(check.stored_height_count);
  if (!check.is_unconfirmed) return scheduler_.penalize(peer, now);
  peers_without_range_[peer] = Height(0);
  unconfirmed_gap_ = gaps_.back();
}

void Backfill::skip_gap() {
  HistoryGap gap = gaps_.back();
  const auto has_denied = [&](ValidatorIndex peer) { return peers_without_range_.contains(peer); };
  if (std::ranges::all_of(members_, has_denied) && std::ranges::all_of(peers_.get_peers(), has_denied)) {
    for (const auto& [peer, lower_height] : peers_without_range_) gap.first = std::max(gap.first, lower_height + 1);
    add_lost_gap(gap);
  }
  advance((gap.last - gap.first).value + 1);
}

void Backfill::add_lost_gap(HistoryGap gap) {
  if (is_lost(gap)) return;
  if (const auto above = find_lost_gap_above(gap); above != lost_gaps_.end()) gap.last = above->last;
  std::erase_if(lost_gaps_, [&](const HistoryGap& lost) { return overlaps(lost, gap); });
  lost_gaps_.push_back(gap);
  std::ranges::sort(lost_gaps_, {}, &HistoryGap::last);
}

std::vector<HistoryGap>::iterator Backfill::find_lost_gap_above(const HistoryGap& gap) {
  return std::ranges::find_if(
      lost_gaps_, [&](const HistoryGap& lost) { return lost.part == gap.part && lost.first == gap.last + 1; });
}

HistoryRequest Backfill::make_request(size_t offset) const {
  const HistoryGap gap = gaps_.back();
  const uint64_t height_count = std::min<uint64_t>((gap.last - gap.first).value + 1, max_history_height_count);
  return {gap.part, gap.last, static_cast<uint32_t>(height_count), static_cast<uint32_t>(offset)};
}

void Backfill::advance(uint64_t height_count) {
  HeightRange& gap = gaps_.back();
  scheduler_.cancel_requests(gap.last.value);
  if (gap.first + height_count > gap.last) {
    gaps_.pop_back();
  } else {
    gap.last = gap.last - height_count;
  }
  partial_replies_.clear();
  tried_peers_.clear();
  peers_without_range_.clear();
  give_up_at_ = Instant::max();
}

}  // namespace tuvalo::catch_up

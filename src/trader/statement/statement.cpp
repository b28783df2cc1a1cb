#include "statement/statement.hpp"

#include <cmath>
#include <deque>

#include "statement/bucket_check.hpp"
#include "statement/chain_reader.hpp"
#include "statement/note_lookup.hpp"

namespace tuvalo::statement {
namespace {

using protocol::Epoch;
using protocol::Height;

constexpr size_t max_open_epoch_count = 256;
// A completeness proof is per height, where a short prefix already leaves few outputs.
constexpr uint8_t completeness_bit_count = 8;

// What a saved statement has proven. With the last two, a CompletePrefix follows the entries.
TUVALO_NAMED_ENUM(SavedProof, none, completeness, newest_entries, prefix, prefix_and_newest_entries)

const Entry* find_last_entry(const Statement& statement, Epoch epoch) {
  const auto end = std::ranges::upper_bound(statement.entries, epoch, {}, &Entry::epoch);
  return end != statement.entries.begin() && std::prev(end)->epoch == epoch ? &*std::prev(end) : nullptr;
}

uint64_t count_entries(const Statement& statement, Epoch epoch) {
  const Entry* last = find_last_entry(statement, epoch);
  return last != nullptr ? last->note_index + 1 : 0;
}

class Updater {
 public:
  Updater(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer, const UpdateOptions& options,
          std::shared_ptr<ChainReader> chain)
      : statement_(statement), key_(key), observer_(observer), options_(options), chain_(std::move(chain)) {}

  Result<> update_entries(Height min_height) {
    const Epoch start_epoch = std::max(statement_.epoch_info.epoch, statement_.first_epoch);
    summary_ = TUVALO_TRY(observer_.get_index_summary(start_epoch));
    const protocol::ResultHeader& tip = summary_.tip.header;
    if (tip.height < min_height)
      return make_error("it is at height {}, behind the saved statement at {}", tip.height, min_height);
    TUVALO_TRY(check_observer_holds(start_epoch));
    TUVALO_TRY(chain_->verify_certificate(summary_.tip));
    if (std::exchange(statement_.is_proven_complete, false))
      statement_.complete_prefix = {statement_.height, statement_.epoch_info};
    if (!options_.on_entry) {
      statement_.entry_count = statement_.entries.size();
      statement_.positions.clear();
      for (const Entry& entry : statement_.entries) TUVALO_TRY(advance_position(entry));
    }
    TUVALO_TRY(scan_epochs(start_epoch));
    bool has_newest_entries = options_.proves_completeness;
    if (options_.proves_completeness) {
      TUVALO_TRY(prove_epochs(start_epoch, tip.epoch + 1, statement_.height + 1));
      statement_.complete_prefix.reset();
    } else if (!options_.trusts_observer) {
      has_newest_entries = TUVALO_TRY(prove_newest_entries(start_epoch));
    }
    if (statement_.markets.get_height() == Height(0)) statement_.markets = api::MarketDirectory(*statement_.genesis);
    TUVALO_TRY(update_markets(statement_.markets, observer_, summary_.tip.header));
    const protocol::CommitteePtr last_committee = TUVALO_TRY(chain_->get_committee(tip.epoch));
    if (!options_.proves_completeness) TUVALO_TRY(extend_complete_prefix(find_unchecked_epoch()));
    statement_.epoch_info = last_committee->get_info();
    statement_.height = tip.height;
    statement_.time_ms = tip.time_ms;
    statement_.is_proven_complete = options_.proves_completeness;
    statement_.has_newest_entries = has_newest_entries;
    return {};
  }

  // `statement_` is new. It keeps only the last entry of each epoch, which is all that the checks need.
  Result<> stream_range(TimeRange range, EntryHandler on_entry) {
    summary_ = TUVALO_TRY(observer_.get_index_summary(statement_.first_epoch));
    const protocol::Hashed<protocol::ResultHeader>& tip = summary_.tip.header;
    TUVALO_TRY(chain_->verify_certificate(summary_.tip));
    statement_.markets = api::MarketDirectory(*statement_.genesis);
    TUVALO_TRY(update_markets(statement_.markets, observer_, tip));
    range_ = range;
    on_entry_ = std::move(on_entry);
    // An epoch starts after its announcement, so the one before the last announced may reach into the range.
    const Epoch announced_epoch = std::min(chain_->find_last_epoch_announced_before(range.first_ms), tip.epoch);
    const Epoch first_range_epoch = std::max(announced_epoch, statement_.first_epoch + 1) - 1;
    const Epoch start_epoch = TUVALO_TRY(find_range_start(announced_epoch));
    TUVALO_TRY(check_observer_holds(start_epoch));
    TUVALO_TRY(scan_epochs(start_epoch));
    const Epoch first_proof_epoch = std::max(first_range_epoch, start_epoch);
    if (!options_.proves_completeness) {
      std::erase_if(openings_, [&](const auto& opening) { return opening.second.epoch <= first_proof_epoch; });
      TUVALO_TRY(check_opening_positions(start_epoch));
      TUVALO_TRY(prove_epochs(first_proof_epoch, find_unchecked_epoch(), Height(1)));
    }
    if (options_.proves_completeness || !options_.trusts_observer) TUVALO_TRY(prove_range(first_proof_epoch));
    statement_.height = tip.height;
    statement_.time_ms = tip.time_ms;
    statement_.is_proven_complete = options_.proves_completeness;
    statement_.has_newest_entries = options_.proves_completeness || !options_.trusts_observer;
    return {};
  }

 private:
  // The position before a market's first fill, which no entry read so far confirms.
  struct Opening {
    Epoch epoch;
    Height height;
    __int128 position = 0;
  };

  Result<> check_observer_holds(Epoch epoch) const {
    if (summary_.first_epoch <= epoch || summary_.first_height <= statement_.height + 1) return {};
    return make_error("it holds no epoch before {0}: use an observer with the whole chain, or start at epoch {0}",
                      summary_.first_epoch);
  }

  Result<> scan_epochs(Epoch epoch) {
    const Epoch last_epoch = summary_.tip.header.epoch;
    while ((epoch <= last_epoch || !scans_.empty()) && !has_passed_range()) {
      std::vector<BucketPlan> plans;
      for (; epoch <= last_epoch && scans_.size() < max_open_epoch_count; ++epoch) {
        scans_.push_back(TUVALO_TRY(make_scan(epoch)));
        plans.push_back({epoch, scans_.back().bit_count, scans_.back().bucket_size});
      }
      TUVALO_TRY(check_bucket_sizes(observer_, summary_.tip.header, std::move(plans)));
      TUVALO_TRY(look_up_windows());
      TUVALO_TRY(commit_entries());
      if (options_.on_progress) options_.on_progress();
    }
    return {};
  }

  bool has_passed_range() const {
    return !statement_.entries.empty() && std::cmp_greater(statement_.entries.back().time_ms, range_.last_ms);
  }

  // Finds an entry before the range, from whose balance the next must follow, and returns its epoch. The search goes
  // back by doubling distances, so it passes at most as many epochs again as the account was idle for.
  Result<Epoch> find_range_start(Epoch last_epoch) {
    const Epoch first_epoch = std::max(statement_.first_epoch, summary_.first_epoch);
    for (uint32_t distance = 0; last_epoch >= first_epoch; distance = std::max(1U, 2 * distance)) {
      const Epoch epoch = last_epoch - std::min(distance, (last_epoch - first_epoch).value);
      EpochScan scan = TUVALO_TRY(make_scan(epoch));
      TUVALO_TRY(check_bucket_sizes(observer_, summary_.tip.header, {{epoch, scan.bit_count, scan.bucket_size}}));
      const std::optional<Entry> entry =
          TUVALO_TRY(find_last_note_before(std::move(scan), range_.first_ms, observer_, summary_.tip.header));
      if (entry) {
        has_every_position_ = false;
        TUVALO_TRY(advance_position(*entry));
        statement_.entries.push_back(*entry);
        return epoch;
      }
      if (epoch == first_epoch) break;
    }
    return statement_.first_epoch;
  }

  // Proves that the range has no note after the last one found of each epoch from `epoch` on, or without
  // `proves_completeness` after the last of all. An entry after the range needs no such proof for its own epoch.
  Result<> prove_range(Epoch epoch) {
    if (!options_.proves_completeness && !statement_.entries.empty())
      epoch = std::max(epoch, statement_.entries.back().epoch);
    Epoch last_epoch = summary_.tip.header.epoch;
    if (range_.last_ms < INT64_MAX)
      last_epoch = std::min(last_epoch, chain_->find_last_epoch_announced_before(range_.last_ms + 1));
    if (has_passed_range()) last_epoch = std::min(last_epoch, statement_.entries.back().epoch - 1);
    TUVALO_TRY(prove_epochs(epoch, last_epoch + 1, Height(1)));
    return {};
  }

  // Compares each opening with the last fill before the range, and erases those that it could compare. It reads the
  // epochs before `start_epoch` by doubling distances, which costs far less than a proof for each block of the range.
  Result<> check_opening_positions(Epoch start_epoch) {
    const Epoch first_epoch = std::max(statement_.first_epoch, summary_.first_epoch);
    const UpdateOptions lookup_options{.bucket_size = options_.bucket_size};
    for (uint32_t distance = 0; !openings_.empty(); distance = std::max(1U, 2 * distance)) {
      const Epoch epoch = start_epoch - std::min(distance, (start_epoch - std::min(first_epoch, start_epoch)).value);
      std::map<protocol::MarketId, protocol::Size> positions;
      Statement earlier{.first_epoch = epoch};
      Updater reader(earlier, key_, observer_, lookup_options, chain_);
      reader.summary_ = summary_;
      reader.range_ = {0, range_.first_ms - 1};
      reader.on_entry_ = [&](const Entry& entry, const api::MarketDirectory& /*markets*/) {
        if (entry.note.kind == protocol::NoteKind::fill) positions[entry.note.market] = entry.note.position_size;
      };
      TUVALO_TRY(reader.scan_epochs(epoch));
      for (const auto& [market, opening] : std::exchange(openings_, {})) {
        if (epoch > Epoch(1) && !positions.contains(market)) {
          openings_.emplace(market, opening);
        } else if (positions[market].value != opening.position) {
          return make_position_error(opening.height);
        }
      }
      if (epoch <= first_epoch) break;
    }
    return {};
  }

  // The last epoch with an entry whose balance or position follows from nothing. A run at the end of an earlier epoch
  // could be omitted unnoticed.
  Epoch find_unchecked_epoch() const {
    const bool has_unchecked_balance = statement_.first_epoch > Epoch(1) && !statement_.entries.empty();
    Epoch epoch = has_unchecked_balance ? statement_.entries.front().epoch : Epoch(0);
    for (const auto& [market, opening] : openings_) epoch = std::max(epoch, opening.epoch);
    return epoch;
  }

  // Proves the epochs before `end_epoch` complete. They can precede the trusted one, so it replaces `chain_`.
  Result<> extend_complete_prefix(Epoch end_epoch) {
    const std::optional<CompletePrefix>& prefix = statement_.complete_prefix;
    const Epoch start_epoch = prefix ? prefix->epoch_info.epoch : statement_.first_epoch;
    if (end_epoch <= start_epoch) return {};
    const Height start_height = prefix ? prefix->height + 1 : Height(1);
    if (summary_.first_epoch > start_epoch && summary_.first_height > start_height) {
      if (options_.trusts_observer) return {};
      return make_error(
          "it starts at height {}, so it cannot prove the first balance and positions, which need the epochs from {} "
          "on: use an observer with the whole chain once",
          summary_.first_height, start_epoch);
    }
    chain_ = std::make_shared<ChainReader>(
        observer_,
        TUVALO_TRY(prefix ? protocol::Committee::create(statement_.genesis->compute_chain_id(), prefix->epoch_info)
                          : protocol::create_genesis_committee(*statement_.genesis)));
    TUVALO_TRY(chain_->verify_certificate(summary_.tip));
    const Height end_height = TUVALO_TRY(prove_epochs(start_epoch, end_epoch, start_height));
    statement_.complete_prefix = {end_height - 1, TUVALO_TRY(chain_->get_committee(end_epoch))->get_info()};
    return {};
  }

  Result<crypto::StealthChannel> derive_channel(const protocol::Committee& committee) const {
    const auto& keys = committee.get_info().keys;
    const auto channel = keys ? crypto::StealthChannel::derive_for_viewer(committee.get_chain_id(),
                                                                          committee.get_epoch().value, *keys, key_)
                              : std::nullopt;
    if (!channel) return make_error("the viewer key or the key of epoch {} is invalid", committee.get_epoch());
    return *channel;
  }

  Result<EpochScan> make_scan(Epoch epoch) {
    const protocol::CommitteePtr committee = TUVALO_TRY(chain_->get_committee(epoch));
    EpochScan scan{committee, TUVALO_TRY(derive_channel(*committee))};
    scan.bucket_size = static_cast<double>(summary_.output_counts[epoch]);
    for (; scan.bucket_size > options_.bucket_size && scan.bit_count < api::TagPrefix::max_bit_count;
         ++scan.bit_count) {
      scan.bucket_size /= 2;
    }
    scan.next_index = count_entries(statement_, epoch);
    return scan;
  }

  // Asks for the next window of notes of as many epochs as fit in one request.
  Result<> look_up_windows() {
    size_t capacity =
        std::min(api::max_lookup_bucket_count, api::max_lookup_output_count / 2 / (options_.bucket_size + 1));
    NoteLookup lookup;
    for (EpochScan& scan : scans_) {
      scan.requested_count = scan.is_done || capacity < min_window_size ? 0 : std::min(scan.window_size, capacity);
      capacity -= scan.requested_count;
      for (uint64_t offset = 0; offset < scan.requested_count; ++offset)
        lookup.add_note(scan, scan.next_index + offset);
    }
    TUVALO_TRY(lookup.send_request(observer_, summary_.tip.header));
    for (EpochScan& scan : scans_) TUVALO_TRY(advance_scan(scan));
    return lookup.check_output_count();
  }

  static Result<> advance_scan(EpochScan& scan) {
    if (scan.requested_count == 0) return {};
    const uint64_t end_index = scan.next_index + scan.requested_count;
    while (scan.found.contains(scan.next_index)) ++scan.next_index;
    if (scan.found.upper_bound(scan.next_index) != scan.found.end()) {
      return make_error("it omitted note {} of epoch {}", scan.next_index, scan.committee->get_epoch());
    }
    scan.is_done = end_index - scan.next_index >= min_window_size;
    scan.window_size = scan.next_index == end_index ? 4 * scan.requested_count : min_window_size;
    return {};
  }

  Result<> commit_entries() {
    for (; !scans_.empty(); scans_.pop_front()) {
      EpochScan& scan = scans_.front();
      for (const auto& [index, entry] : std::exchange(scan.found, {})) {
        TUVALO_TRY(check_balance(entry));
        TUVALO_TRY(advance_position(entry));
        if ((on_entry_ || options_.on_entry) && find_last_entry(statement_, entry.epoch) != nullptr)
          statement_.entries.pop_back();
        statement_.entries.push_back(entry);
        if (options_.on_entry) options_.on_entry(statement_.entry_count, entry);
        ++statement_.entry_count;
        if (has_passed_range()) return {};
        if (on_entry_ && std::cmp_greater_equal(entry.time_ms, range_.first_ms)) on_entry_(entry, statement_.markets);
        if (statement_.epoch_info.epoch != entry.epoch) statement_.epoch_info = scan.committee->get_info();
      }
      if (!scan.is_done) break;
    }
    return {};
  }

  Result<> check_balance(const Entry& entry) const {
    if (statement_.entries.empty() && statement_.first_epoch > Epoch(1)) return {};
    const protocol::Money balance =
        statement_.entries.empty() ? protocol::Money(0) : statement_.entries.back().note.balance;
    if (__int128{balance.value} + entry.note.amount.value == entry.note.balance.value) return {};
    return make_error("it omitted a note before height {}: the balance does not add up", entry.height);
  }

  static tl::unexpected<Error> make_position_error(Height height) {
    return make_error("it omitted a note before height {}: the position does not add up", height);
  }

  // A fill can leave the balance as it was, but never the position.
  Result<> advance_position(const Entry& entry) {
    const protocol::Note& note = entry.note;
    if (note.kind != protocol::NoteKind::fill) return {};
    const bool is_known = statement_.positions.contains(note.market) || has_every_position_;
    const __int128 change = note.side == protocol::Side::buy ? note.size.value : -__int128{note.size.value};
    protocol::Size& position = statement_.positions[note.market];
    if (is_known && position.value + change != note.position_size.value) return make_position_error(entry.height);
    if (!is_known && std::cmp_greater_equal(entry.time_ms, range_.first_ms))
      openings_[note.market] = {entry.epoch, entry.height, note.position_size.value - change};
    position = note.position_size;
    return {};
  }

  // An epoch starts a few blocks after its announcement, and a checkpoint can lie between the two.
  Result<bool> holds_epoch_start(Epoch epoch) {
    if (summary_.first_epoch > epoch) return false;
    const std::optional<std::string> body = TUVALO_TRY(observer_.fetch_body(
        fmt::format("/v1/raw/public-result?height={}&tip={}", summary_.first_height, summary_.tip.header.height),
        true));
    if (!body) return false;
    const auto [proof, public_result] = TUVALO_TRY(decode<api::ProvenPublicResult>(to_bytes(*body)));
    TUVALO_TRY(api::check_proven_height(proof, summary_.tip.header));
    const protocol::ResultHeader& header = proof.header;
    if (header.height != summary_.first_height || protocol::compute_hash(public_result) != header.public_hash)
      return make_error("the public result of height {} does not match its header", summary_.first_height);
    return header.epoch < epoch || (header.epoch == epoch && public_result.is_epoch_start);
  }

  // Proves that no note from `height` on follows the last one of each epoch from `epoch` to before `end_epoch`, and
  // returns the height after them. A start at that note's height would show the observer its output.
  Result<Height> prove_epochs(Epoch epoch, Epoch end_epoch, Height height) {
    for (; epoch < end_epoch && height <= summary_.tip.header.height; ++epoch) {
      height = std::max(height, chain_->get_announcement_height(epoch) + 1);
      if (height < summary_.first_height && TUVALO_TRY(holds_epoch_start(epoch))) height = summary_.first_height;
      height = TUVALO_TRY(prove_absence(epoch, height));
    }
    return height;
  }

  // The proof starts with the last entry's epoch, because a start at its height would show the observer its output.
  // Returns false if the observer lacks the blocks for that, and the proof covers only those after the saved statement.
  Result<bool> prove_newest_entries(Epoch epoch) {
    if (!statement_.entries.empty()) epoch = std::max(epoch, statement_.entries.back().epoch);
    const Height proven_height = statement_.has_newest_entries ? statement_.height : Height(0);
    Height height = std::max(proven_height, chain_->get_announcement_height(epoch)) + 1;
    if (const Entry* last = find_last_entry(statement_, epoch); last != nullptr && height == Height(1)) {
      // An earlier call verified this proof. Any height up to the last entry's is a sound start.
      const auto proofs = TUVALO_TRY(observer_.get_epoch_proofs(epoch, 1));
      if (!proofs.empty() && proofs.front().certificate.header.height < last->height)
        height = proofs.front().certificate.header.height + 1;
    }
    const Entry* last = statement_.entries.empty() ? nullptr : &statement_.entries.back();
    const bool is_saved_part_unproven = !statement_.has_newest_entries && statement_.height > Height(0);
    bool is_proof_whole = !is_saved_part_unproven || (last != nullptr && last->epoch == epoch);
    if (is_proof_whole && height < summary_.first_height) {
      is_proof_whole =
          (last != nullptr && last->height >= summary_.first_height) || TUVALO_TRY(holds_epoch_start(epoch));
      if (!is_proof_whole && (!is_saved_part_unproven || summary_.first_height > statement_.height + 1)) {
        return make_error(
            "it starts at height {}, so it cannot prove that no entry is missing from height {} on: use an observer "
            "with the whole chain, or --trust-observer",
            summary_.first_height, height);
      }
      height = summary_.first_height;
    }
    if (!is_proof_whole) height = statement_.height + 1;
    const protocol::ResultHeader& tip = summary_.tip.header;
    for (; epoch <= tip.epoch && height <= tip.height; ++epoch) height = TUVALO_TRY(prove_absence(epoch, height));
    return is_proof_whole;
  }

  // Looks up one of the bucket's outputs, because the reply proves its header against the tip.
  Result<> check_in_history(const api::CompleteBucket& bucket) {
    const protocol::Hashed<protocol::ResultHeader>& tip = summary_.tip.header;
    if (bucket.header.hash == tip.hash) return {};
    if (!bucket.outputs.empty()) {
      const auto prefix = api::TagPrefix::from_tag(bucket.outputs.front().tag, api::TagPrefix::max_bit_count);
      const api::LookupReply reply =
          TUVALO_TRY(observer_.look_up_buckets({tip.height, {{bucket.header.epoch, prefix}}}));
      for (const api::ProvenHeight& proven : reply) {
        if (proven.header.hash == bucket.header.hash) return api::check_proven_height(proven, tip);
      }
    }
    return make_error("the result of height {} is not in the certified history", bucket.header.height);
  }

  // Proves that the epoch's next note is at no height from `height` to the end of `range_`, and returns the height
  // after the epoch or the range. Its validators may have left, so their certificates do not suffice: the headers must
  // lead to one in the tip's history.
  Result<Height> prove_absence(Epoch epoch, Height height) {
    const crypto::StealthChannel channel = TUVALO_TRY(derive_channel(*TUVALO_TRY(chain_->get_committee(epoch))));
    const crypto::StealthTag tag = channel.derive_tag(count_entries(statement_, epoch));
    const api::TagPrefix prefix = api::TagPrefix::from_tag(tag, completeness_bit_count);
    const Height end_height = summary_.tip.header.height + 1;
    std::optional<Height> next_epoch_height;
    std::optional<protocol::Hash> previous_root;
    for (uint64_t count = 16; height < end_height; count = std::min(2 * count, api::max_range_count)) {
      const api::CompleteBuckets reply =
          TUVALO_TRY(observer_.get_complete_buckets(height, std::min(count, (end_height - height).value), prefix));
      if (reply.buckets.empty()) return make_error("it omitted height {}", height);
      TUVALO_TRY(chain_->verify_certificate({reply.buckets.back().header, reply.last_signatures}));
      for (const api::CompleteBucket& bucket : reply.buckets) {
        if (previous_root && bucket.header.previous_root != previous_root) {
          return make_error("the result of height {} is not in the certified chain", bucket.header.height - 1);
        }
        previous_root = bucket.header.hash;
      }
      for (const api::CompleteBucket& bucket : reply.buckets) {
        if (!next_epoch_height && bucket.header.epoch > epoch) next_epoch_height = height;
        TUVALO_TRY(api::check_complete_bucket(bucket, prefix));
        const bool is_after_range = std::cmp_greater(bucket.header.time_ms, range_.last_ms);
        if (!is_after_range && std::ranges::count(bucket.outputs, tag, &crypto::StealthOutput::tag) > 0) {
          return make_error("it omitted note {} of epoch {}, at height {}", count_entries(statement_, epoch), epoch,
                            height);
        }
        if (++height == end_height || ((next_epoch_height || is_after_range) && !bucket.outputs.empty())) {
          TUVALO_TRY(check_in_history(bucket));
          return next_epoch_height.value_or(height);
        }
      }
    }
    return height;
  }

  Statement& statement_;
  const crypto::ViewerKey& key_;
  api::ApiClient& observer_;
  const UpdateOptions& options_;
  std::shared_ptr<ChainReader> chain_;
  api::IndexSummary summary_;
  std::deque<EpochScan> scans_;
  bool has_every_position_ = statement_.first_epoch == Epoch(1);  // an absent one is zero
  std::map<protocol::MarketId, Opening> openings_;
  TimeRange range_;
  EntryHandler on_entry_;  // set only for a range
};

// Whether a proof needs blocks of epochs before the statement's own.
bool needs_restart(const Statement& statement, const UpdateOptions& options) {
  if (options.proves_completeness) return !statement.is_proven_complete;
  // The first update failed, perhaps because its first epochs lack a note.
  if (statement.first_epoch > Epoch(1) && statement.height == Height(0)) return true;
  if (options.trusts_observer || statement.has_newest_entries) return false;
  return statement.epoch_info.epoch > (statement.entries.empty() ? Epoch(0) : statement.entries.back().epoch);
}

Result<> check_options(const UpdateOptions& options) {
  if (options.bucket_size > 0 && options.bucket_size <= max_bucket_size) return {};
  return make_error("the bucket size must be from 1 to {}, not {}", max_bucket_size, options.bucket_size);
}

Result<> update_from_observer(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer,
                              const UpdateOptions& options) {
  protocol::Genesis genesis =
      TUVALO_TRY(fetch_genesis(observer, statement.genesis ? statement.genesis->compute_chain_id() : options.chain_id));
  const protocol::ChainId chain_id = genesis.compute_chain_id();
  const Height min_height =
      std::max(statement.height, statement.entries.empty() ? Height(0) : statement.entries.back().height);
  // With `on_entry`, the statement lacks the entries from which to resume in the middle.
  const std::optional<CompletePrefix> prefix = options.on_entry ? std::nullopt : statement.complete_prefix;
  bool is_restarted = !statement.genesis || needs_restart(statement, options);
  if (is_restarted && statement.height > Height(0) && !options.proves_completeness) {
    is_restarted = TUVALO_TRY(observer.get_index_summary(statement.epoch_info.epoch)).first_epoch <=
                   (prefix ? prefix->epoch_info.epoch : statement.first_epoch);
  }
  if (is_restarted && prefix) {
    std::erase_if(statement.entries, [&](const Entry& entry) { return entry.height > prefix->height; });
    statement.height = prefix->height;
    statement.epoch_info = prefix->epoch_info;
    statement.is_proven_complete = statement.has_newest_entries = true;
  } else if (is_restarted) {
    const protocol::EpochInfo first_info = TUVALO_TRY(protocol::create_genesis_committee(genesis))->get_info();
    statement = {std::move(genesis), std::max(statement.first_epoch, Epoch(1)), first_info};
  }
  auto chain =
      std::make_shared<ChainReader>(observer, TUVALO_TRY(protocol::Committee::create(chain_id, statement.epoch_info)));
  return Updater(statement, key, observer, options, std::move(chain)).update_entries(min_height);
}

// Every entry was proven when it was saved, so a statement that was read again must have them all.
Result<> check_keeps_entries(const Statement& saved, const Statement& updated) {
  for (const Entry& entry : saved.entries) {
    if (count_entries(updated, entry.epoch) <= entry.note_index)
      return make_error("it omitted note {} of epoch {}, which the saved statement has", entry.note_index, entry.epoch);
  }
  return {};
}

}  // namespace

void Entry::encode_to(Encoder& encoder) const {
  encoder.write(epoch, note_index, height, time_ms, output_index, address, protocol::encode_note(note, {}));
}

void Entry::decode_from(Decoder& decoder) {
  decoder.read(epoch, note_index, height, time_ms, output_index, address);
  const Result<protocol::Note> decoded = protocol::decode_note(decoder.read<crypto::NoteBytes>(), crypto::Hash{});
  if (!decoded) return decoder.fail("a note is invalid");
  note = *decoded;
}

void Statement::encode_to(Encoder& encoder) const {
  using enum SavedProof;
  SavedProof proof = has_newest_entries ? newest_entries : none;
  if (complete_prefix) proof = has_newest_entries ? prefix_and_newest_entries : prefix;
  if (is_proven_complete) proof = completeness;
  encoder.write(genesis, first_epoch, epoch_info, height, proof, entries);
  if (proof >= prefix) encoder.write(*complete_prefix);
}

void Statement::decode_from(Decoder& decoder) {
  using enum SavedProof;
  SavedProof proof = none;
  decoder.read(genesis, first_epoch, epoch_info, height, proof, entries);
  is_proven_complete = proof == completeness;
  has_newest_entries = proof != none && proof != prefix;
  complete_prefix = proof >= prefix ? std::optional(decoder.read<CompletePrefix>()) : std::nullopt;
}

Result<> update_statement(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer,
                          const UpdateOptions& options) {
  TUVALO_TRY(check_options(options));
  if (statement.genesis && options.chain_id && statement.genesis->compute_chain_id() != *options.chain_id) {
    return make_error("the saved statement belongs to the chain {}", to_hex(statement.genesis->compute_chain_id()));
  }
  // A proof starts again from an earlier point unless the statement is proven already, so a failure must not replace
  // either kind.
  std::optional<Statement> copy;
  if (statement.genesis && (options.proves_completeness || needs_restart(statement, options))) copy = statement;
  Result<> updated = update_from_observer(copy ? *copy : statement, key, observer, options);
  if (updated && copy) updated = check_keeps_entries(statement, *copy);
  if (!updated) return make_error("observer {}: {}", observer.get_url(), updated.error().message);
  if (copy) statement = std::move(*copy);
  return {};
}

Result<Statement> stream_range(const crypto::ViewerKey& key, api::ApiClient& observer, Epoch first_epoch,
                               TimeRange range, const UpdateOptions& options, const EntryHandler& on_entry) {
  TUVALO_TRY(check_options(options));
  const auto stream = [&]() -> Result<Statement> {
    Statement statement{TUVALO_TRY(fetch_genesis(observer, options.chain_id)), std::max(first_epoch, Epoch(1))};
    auto chain =
        std::make_shared<ChainReader>(observer, TUVALO_TRY(protocol::create_genesis_committee(*statement.genesis)));
    TUVALO_TRY(Updater(statement, key, observer, options, std::move(chain)).stream_range(range, on_entry));
    statement.entries.clear();
    return statement;
  };
  Result<Statement> streamed = stream();
  if (!streamed) return make_error("observer {}: {}", observer.get_url(), streamed.error().message);
  return streamed;
}

}  // namespace tuvalo::statement

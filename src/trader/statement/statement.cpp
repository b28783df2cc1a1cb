#include "statement/statement.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <deque>
#include <set>

#include "statement/bucket_check.hpp"
#include "statement/chain_reader.hpp"

namespace tuvalo::statement {
namespace {

using protocol::Epoch;
using protocol::Height;

// An epoch's scan ends after this many absent notes in a row, so a shorter run of omitted notes is always noticed.
constexpr size_t min_window_size = 4;
constexpr size_t max_open_epoch_count = 256;
// From this many expected outputs, receiving under a quarter is no accident.
constexpr double min_significant_output_count = 64;
// A completeness proof is per height, where a short prefix already leaves few outputs.
constexpr uint8_t completeness_bit_count = 8;

// What a saved statement has proven.
TUVALO_NAMED_ENUM(SavedProof, none, completeness, newest_entries)

struct EpochScan {
  protocol::CommitteePtr committee;
  crypto::StealthChannel channel;
  uint8_t bit_count = 0;
  double bucket_size = 0;  // that the observer's output count implies
  uint64_t next_index = 0;
  size_t window_size = min_window_size;
  size_t requested_count = 0;  // in the current request
  bool is_done = false;
  std::map<uint64_t, Entry> found;  // by note index, until every earlier epoch is done
};

class Updater {
 public:
  Updater(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer, const UpdateOptions& options,
          protocol::CommitteePtr trusted)
      : statement_(statement),
        key_(key),
        observer_(observer),
        options_(options),
        chain_(observer, std::move(trusted)) {}

  Result<> update_entries() {
    const Epoch start_epoch = std::max(statement_.epoch_info.epoch, statement_.first_epoch);
    summary_ = TUVALO_TRY(observer_.get_index_summary(start_epoch));
    const protocol::ResultHeader& tip = summary_.tip.header;
    if (tip.height < statement_.height) {
      return make_error("it is at height {}, behind the saved statement at {}", tip.height, statement_.height);
    }
    if (summary_.first_epoch > start_epoch && summary_.first_height > statement_.height + 1) {
      return make_error("it holds no epoch before {0}: use an observer with the whole chain, or start at epoch {0}",
                        summary_.first_epoch);
    }
    TUVALO_TRY(chain_.verify_certificate(summary_.tip));
    statement_.is_proven_complete = false;
    for (const Entry& entry : statement_.entries) TUVALO_TRY(advance_position(entry));
    for (Epoch epoch = start_epoch; epoch <= tip.epoch || !scans_.empty();) {
      std::vector<BucketPlan> plans;
      for (; epoch <= tip.epoch && scans_.size() < max_open_epoch_count; ++epoch) {
        TUVALO_TRY(open_scan(epoch));
        plans.push_back({epoch, scans_.back().bit_count, scans_.back().bucket_size});
      }
      TUVALO_TRY(check_bucket_sizes(observer_, summary_.tip.header, std::move(plans)));
      TUVALO_TRY(look_up_windows());
      TUVALO_TRY(commit_entries());
      if (options_.on_progress) options_.on_progress();
    }
    bool has_newest_entries = options_.proves_completeness;
    if (options_.proves_completeness) {
      TUVALO_TRY(prove_completeness(start_epoch));
    } else if (!options_.trusts_observer) {
      has_newest_entries = TUVALO_TRY(prove_newest_entries(start_epoch));
    }
    if (statement_.markets.get_height() == Height(0)) statement_.markets = api::MarketDirectory(*statement_.genesis);
    TUVALO_TRY(update_markets(statement_.markets, observer_, summary_.tip.header));
    statement_.epoch_info = TUVALO_TRY(chain_.get_committee(tip.epoch))->get_info();
    statement_.height = tip.height;
    statement_.time_ms = tip.time_ms;
    statement_.is_proven_complete = options_.proves_completeness;
    statement_.has_newest_entries = has_newest_entries;
    return {};
  }

 private:
  using Probes = boost::unordered_flat_map<crypto::StealthTag, std::pair<EpochScan*, uint64_t>, FixedBytesHash>;

  Result<crypto::StealthChannel> derive_channel(const protocol::Committee& committee) const {
    const auto& keys = committee.get_info().keys;
    const auto channel = keys ? crypto::StealthChannel::derive_for_viewer(committee.get_chain_id(),
                                                                          committee.get_epoch().value, *keys, key_)
                              : std::nullopt;
    if (!channel) return make_error("the viewer key or the key of epoch {} is invalid", committee.get_epoch());
    return *channel;
  }

  const Entry* find_last_entry(Epoch epoch) const {
    const auto end = std::ranges::upper_bound(statement_.entries, epoch, {}, &Entry::epoch);
    return end != statement_.entries.begin() && std::prev(end)->epoch == epoch ? &*std::prev(end) : nullptr;
  }

  uint64_t count_entries(Epoch epoch) const {
    const Entry* last = find_last_entry(epoch);
    return last != nullptr ? last->note_index + 1 : 0;
  }

  Result<> open_scan(Epoch epoch) {
    const protocol::CommitteePtr committee = TUVALO_TRY(chain_.get_committee(epoch));
    EpochScan scan{committee, TUVALO_TRY(derive_channel(*committee))};
    scan.bucket_size = static_cast<double>(summary_.output_counts[epoch]);
    for (; scan.bucket_size > options_.bucket_size && scan.bit_count < api::TagPrefix::max_bit_count;
         ++scan.bit_count) {
      scan.bucket_size /= 2;
    }
    scan.next_index = count_entries(epoch);
    scans_.push_back(std::move(scan));
    return {};
  }

  // Asks for the next window of notes of as many epochs as fit in one request.
  Result<> look_up_windows() {
    size_t capacity =
        std::min(api::max_lookup_bucket_count, api::max_lookup_output_count / 2 / (options_.bucket_size + 1));
    Probes probes;
    // Sorted, so that the request does not show the order of the notes.
    std::set<std::tuple<Epoch, uint8_t, uint64_t>> buckets;
    double expected_count = 0;
    for (EpochScan& scan : scans_) {
      scan.requested_count = scan.is_done || capacity < min_window_size ? 0 : std::min(scan.window_size, capacity);
      capacity -= scan.requested_count;
      for (uint64_t index = scan.next_index; index < scan.next_index + scan.requested_count; ++index) {
        const crypto::StealthTag tag = scan.channel.derive_tag(index);
        probes[tag] = {&scan, index};
        const api::TagPrefix prefix = api::TagPrefix::from_tag(tag, scan.bit_count);
        if (buckets.emplace(scan.committee->get_epoch(), prefix.bit_count, prefix.bits).second)
          expected_count += scan.bucket_size;
      }
    }
    api::LookupRequest request{summary_.tip.header.height};
    for (const auto& [epoch, bit_count, bits] : buckets) request.buckets.push_back({epoch, {bit_count, bits}});
    const size_t output_count = TUVALO_TRY(read_reply(TUVALO_TRY(observer_.look_up_buckets(request)), probes));
    for (EpochScan& scan : scans_) TUVALO_TRY(advance_scan(scan));
    if (expected_count >= min_significant_output_count && output_count < expected_count / 4) {
      return make_error("it omitted outputs or overstated their number: {} arrived, but about {:.0f} were expected",
                        output_count, expected_count);
    }
    return {};
  }

  // Other accounts' outputs are checked too: otherwise an observer could alter them to learn which ones matter.
  Result<size_t> read_reply(const api::LookupReply& reply, const Probes& probes) {
    std::set<std::pair<Height, uint64_t>> positions;
    for (const api::ProvenHeight& proven : reply) {
      TUVALO_TRY(api::check_proven_height(proven, summary_.tip.header));
      for (const auto& [output, path] : proven.outputs) {
        positions.emplace(proven.header.height, path.index);
        const auto probe = probes.find(output.tag);
        if (probe == probes.end()) continue;
        const auto [scan, index] = probe->second;
        const auto plaintext = crypto::open_note(scan->channel.derive_note_key(index), output);
        if (!plaintext) return make_error("a certified note of height {} does not decrypt", proven.header.height);
        const protocol::Note note =
            TUVALO_TRY(protocol::decode_note(*plaintext, protocol::derive_note_mask(scan->channel, index)));
        scan->found[index] = {scan->committee->get_epoch(),
                              index,
                              proven.header.height,
                              proven.header.time_ms,
                              static_cast<uint32_t>(path.index),
                              output.address,
                              note};
      }
    }
    return positions.size();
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
        statement_.entries.push_back(entry);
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

  // A fill can leave the balance as it was, but never the position.
  Result<> advance_position(const Entry& entry) {
    const protocol::Note& note = entry.note;
    if (note.kind != protocol::NoteKind::fill) return {};
    const bool is_known = positions_.contains(note.market) || statement_.first_epoch == Epoch(1);
    const __int128 change = note.side == protocol::Side::buy ? note.size.value : -__int128{note.size.value};
    const protocol::Size previous = std::exchange(positions_[note.market], note.position_size);
    if (!is_known || previous.value + change == note.position_size.value) return {};
    return make_error("it omitted a note before height {}: the position does not add up", entry.height);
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

  Result<> prove_completeness(Epoch epoch) {
    const protocol::ResultHeader& tip = summary_.tip.header;
    for (Height height = statement_.height + 1; epoch <= tip.epoch && height <= tip.height; ++epoch) {
      if (const Entry* last = find_last_entry(epoch)) height = std::max(height, last->height);
      if (statement_.first_epoch > Epoch(1)) height = std::max(height, chain_.get_announcement_height(epoch) + 1);
      if (height < summary_.first_height && TUVALO_TRY(holds_epoch_start(epoch))) height = summary_.first_height;
      height = TUVALO_TRY(prove_absence(epoch, height));
    }
    return {};
  }

  // The proof starts with the last entry's epoch, because a start at its height would show the observer its output.
  // Returns false if the observer lacks the blocks for that, and the proof covers only those after the saved statement.
  Result<bool> prove_newest_entries(Epoch epoch) {
    if (!statement_.entries.empty()) epoch = std::max(epoch, statement_.entries.back().epoch);
    const Height proven_height = statement_.has_newest_entries ? statement_.height : Height(0);
    Height height = std::max(proven_height, chain_.get_announcement_height(epoch)) + 1;
    if (const Entry* last = find_last_entry(epoch); last != nullptr && height == Height(1)) {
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

  // Proves that the epoch's next note is at no height from `height` on, and returns the height after the epoch. Its
  // validators may have left, so their certificates do not suffice: the headers must lead to one in the tip's history.
  Result<Height> prove_absence(Epoch epoch, Height height) {
    const crypto::StealthChannel channel = TUVALO_TRY(derive_channel(*TUVALO_TRY(chain_.get_committee(epoch))));
    const crypto::StealthTag tag = channel.derive_tag(count_entries(epoch));
    const api::TagPrefix prefix = api::TagPrefix::from_tag(tag, completeness_bit_count);
    const Height end_height = summary_.tip.header.height + 1;
    std::optional<Height> next_epoch_height;
    std::optional<protocol::Hash> previous_root;
    for (uint64_t count = 16; height < end_height; count = std::min(2 * count, api::max_range_count)) {
      const api::CompleteBuckets reply =
          TUVALO_TRY(observer_.get_complete_buckets(height, std::min(count, (end_height - height).value), prefix));
      if (reply.buckets.empty()) return make_error("it omitted height {}", height);
      TUVALO_TRY(chain_.verify_certificate({reply.buckets.back().header, reply.last_signatures}));
      for (const api::CompleteBucket& bucket : reply.buckets) {
        if (previous_root && bucket.header.previous_root != previous_root) {
          return make_error("the result of height {} is not in the certified chain", bucket.header.height - 1);
        }
        previous_root = bucket.header.hash;
      }
      for (const api::CompleteBucket& bucket : reply.buckets) {
        if (!next_epoch_height && bucket.header.epoch > epoch) next_epoch_height = height;
        TUVALO_TRY(api::check_complete_bucket(bucket, prefix));
        if (std::ranges::count(bucket.outputs, tag, &crypto::StealthOutput::tag) > 0) {
          return make_error("it omitted note {} of epoch {}, at height {}", count_entries(epoch), epoch, height);
        }
        if (++height == end_height || (next_epoch_height && !bucket.outputs.empty())) {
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
  ChainReader chain_;
  api::IndexSummary summary_;
  std::deque<EpochScan> scans_;
  std::map<protocol::MarketId, protocol::Size> positions_;
};

// Whether a proof needs blocks of epochs before the statement's own.
bool needs_restart(const Statement& statement, const UpdateOptions& options) {
  if (options.proves_completeness) return !statement.is_proven_complete;
  if (options.trusts_observer || statement.has_newest_entries) return false;
  return statement.epoch_info.epoch > (statement.entries.empty() ? Epoch(0) : statement.entries.back().epoch);
}

Result<> update_from_observer(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer,
                              const UpdateOptions& options) {
  protocol::Genesis genesis =
      TUVALO_TRY(fetch_genesis(observer, statement.genesis ? statement.genesis->compute_chain_id() : options.chain_id));
  const protocol::ChainId chain_id = genesis.compute_chain_id();
  bool is_restarted = !statement.genesis || needs_restart(statement, options);
  if (is_restarted && statement.height > Height(0) && !options.proves_completeness)
    is_restarted =
        TUVALO_TRY(observer.get_index_summary(statement.epoch_info.epoch)).first_epoch <= statement.first_epoch;
  if (is_restarted) {
    const protocol::EpochInfo first_info = TUVALO_TRY(protocol::create_genesis_committee(genesis))->get_info();
    statement = {std::move(genesis), std::max(statement.first_epoch, Epoch(1)), first_info};
  }
  protocol::CommitteePtr trusted = TUVALO_TRY(protocol::Committee::create(chain_id, statement.epoch_info));
  return Updater(statement, key, observer, options, std::move(trusted)).update_entries();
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
  const SavedProof partial_proof = has_newest_entries ? SavedProof::newest_entries : SavedProof::none;
  encoder.write(genesis, first_epoch, epoch_info, height, is_proven_complete ? SavedProof::completeness : partial_proof,
                entries);
}

void Statement::decode_from(Decoder& decoder) {
  SavedProof proof = SavedProof::none;
  decoder.read(genesis, first_epoch, epoch_info, height, proof, entries);
  is_proven_complete = proof == SavedProof::completeness;
  has_newest_entries = proof != SavedProof::none;
}

Result<> update_statement(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer,
                          const UpdateOptions& options) {
  if (options.bucket_size == 0 || options.bucket_size > max_bucket_size) {
    return make_error("the bucket size must be from 1 to {}, not {}", max_bucket_size, options.bucket_size);
  }
  if (statement.genesis && options.chain_id && statement.genesis->compute_chain_id() != *options.chain_id) {
    return make_error("the saved statement belongs to the chain {}", to_hex(statement.genesis->compute_chain_id()));
  }
  // A proof starts again from nothing unless the statement is proven already, so a failure must not replace either
  // kind.
  std::optional<Statement> copy;
  if (statement.genesis && (options.proves_completeness || needs_restart(statement, options))) copy = statement;
  const Result<> updated = update_from_observer(copy ? *copy : statement, key, observer, options);
  if (!updated) return make_error("observer {}: {}", observer.get_url(), updated.error().message);
  if (copy) statement = std::move(*copy);
  return {};
}

}  // namespace tuvalo::statement

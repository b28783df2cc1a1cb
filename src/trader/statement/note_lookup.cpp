#include "statement/note_lookup.hpp"

namespace tuvalo::statement {
namespace {

// From this many expected outputs, receiving under a quarter is no accident.
constexpr double min_significant_output_count = 64;
// Per request of a search. Their buckets fit one reply at any bucket size.
constexpr uint64_t search_probe_count = api::max_lookup_output_count / 2 / max_bucket_size;

}  // namespace

void NoteLookup::add_note(EpochScan& scan, uint64_t note_index) {
  const crypto::StealthTag tag = scan.channel.derive_tag(note_index);
  probes_[tag] = {&scan, note_index};
  const api::TagPrefix prefix = api::TagPrefix::from_tag(tag, scan.bit_count);
  if (buckets_.emplace(scan.committee->get_epoch(), prefix.bit_count, prefix.bits).second)
    expected_count_ += scan.bucket_size;
}

// Other accounts' outputs are checked too: otherwise an observer could alter them to learn which ones matter.
Result<> NoteLookup::send_request(api::ApiClient& observer, const protocol::Hashed<protocol::ResultHeader>& tip) {
  api::LookupRequest request{tip.height};
  for (const auto& [epoch, bit_count, bits] : buckets_) request.buckets.push_back({epoch, {bit_count, bits}});
  const api::LookupReply reply = TUVALO_TRY(observer.look_up_buckets(request));
  std::set<std::pair<protocol::Height, uint64_t>> positions;
  for (const api::ProvenHeight& proven : reply) {
    TUVALO_TRY(api::check_proven_height(proven, tip));
    for (const auto& [output, path] : proven.outputs) {
      positions.emplace(proven.header.height, path.index);
      const auto probe = probes_.find(output.tag);
      if (probe == probes_.end()) continue;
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
  output_count_ = positions.size();
  return {};
}

Result<> NoteLookup::check_output_count() const {
  if (expected_count_ < min_significant_output_count || output_count_ >= expected_count_ / 4) return {};
  return make_error("it omitted outputs or overstated their number: {} arrived, but about {:.0f} were expected",
                    output_count_, expected_count_);
}

Result<std::optional<Entry>> find_last_note_before(EpochScan scan, uint64_t time_ms, api::ApiClient& observer,
                                                   const protocol::Hashed<protocol::ResultHeader>& tip) {
  std::optional<Entry> last;
  // The first request covers every magnitude of index, and each later one divides the remaining interval.
  std::vector<uint64_t> indexes{0};
  while (indexes.size() < search_probe_count) indexes.push_back(uint64_t{1} << (4 * indexes.size()));
  for (uint64_t end_index = uint64_t{1} << (4 * search_probe_count); !indexes.empty();) {
    NoteLookup lookup;
    for (const uint64_t index : indexes) lookup.add_note(scan, index);
    TUVALO_TRY(lookup.send_request(observer, tip));
    for (const auto& [index, entry] : std::exchange(scan.found, {})) {
      if (entry.time_ms < time_ms) last = entry;
    }
    if (!last) break;
    if (const auto next = std::ranges::upper_bound(indexes, last->note_index); next != indexes.end()) end_index = *next;
    const uint64_t step = (end_index - last->note_index + search_probe_count) / (search_probe_count + 1);
    indexes.clear();
    for (uint64_t index = last->note_index + step; index < end_index; index += step) indexes.push_back(index);
  }
  return last;
}

}  // namespace tuvalo::statement

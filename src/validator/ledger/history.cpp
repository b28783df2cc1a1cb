#include "ledger/history.hpp"

#include <spdlog/spdlog.h>

#include "ledger/stored_updates.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;
using storage::ResultPart;
using storage::StorageResult;
using storage::StoredUpdate;

namespace {

bool is_stored(const Context& context, ResultPart part, Height height) {
  return context.results->get_heights(part).contains(height.value);
}

std::optional<HeightHistory> read_height(Context& context, Height height) {
  auto block = context.check_read(context.results->get_block(height));
  auto certificate = context.check_read(context.results->get_certificate(height));
  auto outputs = context.check_read(context.results->get_outputs(height));
  if (!block || !certificate || !outputs) return std::nullopt;
  return HeightHistory{block->block, std::move(*certificate), std::move(*outputs)};
}

// Returns false if the part is not stored.
bool append_part(Context& context, HistoryPart part, Height height, Bytes& encoding) {
  const auto append = [&](const auto& value) {
    if (value) Encoder(encoding).write(*value);
    return value.has_value();
  };
  if (part == HistoryPart::results) return append(read_height(context, height));
  return append(context.check_read(context.results->get_updates(height)));
}

StorageResult<> store_missing_parts(Context& context, const HeightHistory& history) {
  storage::ResultStore& store = *context.results;
  const Height height = history.block->height;
  if (!is_stored(context, ResultPart::block, height)) TUVALO_TRY(store.put_block({history.block}));
  if (!is_stored(context, ResultPart::outputs, height)) {
    TUVALO_TRY(store.put_outputs(height, history.outputs.public_result, history.outputs.outputs));
  }
  if (!is_stored(context, ResultPart::certificate, height)) TUVALO_TRY(store.put_certificate(history.certificate));
  return {};
}

std::optional<TrustedRoot> find_trusted_root(Context& context, Height height, const TrustedRoot& newest) {
  if (height == newest.height) return newest;
  const auto certificate = context.check_read(context.results->get_certificate(height + 1));
  if (certificate) return TrustedRoot{height, certificate->header.previous_root};
  const auto own_certificate = context.check_read(context.results->get_certificate(height));
  if (!own_certificate) return std::nullopt;
  return TrustedRoot{height, own_certificate->header.hash};
}

// Returns false, and stops the validator, if the store holds another root at `expected.height`. `certificate` commits
// to `expected`.
bool check_stored_root(Context& context, const TrustedRoot& expected, const ResultCertificate& certificate) {
  if (!is_stored(context, ResultPart::certificate, expected.height)) return true;
  const auto stored = context.check_read(context.results->get_certificate(expected.height));
  if (!stored || stored->header.hash == expected.root) return true;
  context.report_fork(
      {{expected.height, stored->header.hash, expected.root}, "result certificate", encode(certificate)});
  return false;
}

template <class Part>
std::vector<Part> decode_parts(const Context& context, const FetchedHistory& fetched) {
  const uint64_t kept_count = (fetched.request.last_height + 1 - context.results->get_first_result_height()).value;
  Decoder decoder(fetched.encoding, get_decoding_memory_limit(fetched.encoding.size()));
  std::vector<Part> parts;
  while (parts.size() < std::min<uint64_t>(fetched.request.height_count, kept_count) &&
         !decoder.get_remaining().empty()) {
    auto part = decoder.read<Part>();
    if (decoder.is_valid()) parts.push_back(std::move(part));
  }
  return parts;
}

// Checks `count` heights from `last_height` downwards in parallel, and returns how many precede the first failure.
size_t count_valid_heights(Context& context, Height last_height, size_t count,
                           const std::function<Result<>(size_t)>& check_index) {
  constexpr size_t task_height_count = 4;
  std::vector<Result<>> outcomes(count);
  context.runners.compute.run_for_each(count, task_height_count,
                                       [&](size_t index) { outcomes[index] = check_index(index); });
  const size_t valid_count = std::ranges::find(outcomes, false, &Result<>::has_value) - outcomes.begin();
  if (valid_count < count) {
    spdlog::warn("a peer sent invalid history for height {}: {}", last_height - valid_count,
                 outcomes[valid_count].error().message);
  }
  return valid_count;
}

HistoryCheck store_fetched_results(Context& context, const FetchedHistory& fetched, const TrustedRoot& newest,
                                   const CommitteeChain& committees, HistoryVotes& votes) {
  auto histories = decode_parts<HeightHistory>(context, fetched);
  std::optional<TrustedRoot> last = find_trusted_root(context, fetched.request.last_height, newest);
  if (!last) {
    if (!fetched.peer || histories.empty()) return {};
    last = TrustedRoot{fetched.request.last_height, histories.front().certificate.header.hash};
    votes.set_votes(*fetched.peer, {last->root});
    if (!votes.is_confirmed(last->root, committees.get_newest())) return {.is_unconfirmed = true};
  }
  histories.resize(count_valid_heights(context, last->height, histories.size(), [&](size_t index) -> Result<> {
    const Hash& root = index == 0 ? last->root : histories[index - 1].certificate.header.previous_root;
    TUVALO_TRY(check_history(histories[index], {last->height - index, root}));
    SignatureChecker checker;
    return committees.check_certificate(histories[index].certificate, checker);
  }));
  // All are compared first: a stored height hides its gap, and with it the fork, from every later pass.
  for (const HeightHistory& history : histories) {
    const Hashed<ResultHeader>& header = history.certificate.header;
    if (!check_stored_root(context, {header.height - 1, header.previous_root}, history.certificate)) return {};
  }
  for (const HeightHistory& history : histories) {
    if (!context.check_write(store_missing_parts(context, history))) return {};
  }
  return {histories.size()};
}

HistoryCheck store_fetched_updates(Context& context, const FetchedHistory& fetched, const Committee& committee,
                                   const execution::KeyRing& keys, HistoryVotes& votes) {
  const Height last_height = fetched.request.last_height;
  if (last_height < context.results->get_first_update_height()) return {.is_pruned = true};
  const auto parts = decode_parts<std::vector<StoredUpdate>>(context, fetched);
  std::vector<Hash> unproven_digests(parts.size());  // zero for a height that is proven
  const size_t valid_count = count_valid_heights(context, last_height, parts.size(), [&](size_t index) -> Result<> {
    const ResultCertificate certificate = TUVALO_TRY(context.results->get_certificate(last_height - index));
    const BlockPtr block = TUVALO_TRY(context.results->get_block(last_height - index)).block;
    const execution::EpochKeyPtr key = keys.find_key(block->epoch);
    if (block->version == first_protocol_version && !key &&
        std::ranges::count(parts[index], Bytes(), &StoredUpdate::update) > 0)
      unproven_digests[index] =
          crypto::compute_tagged_hash("tuvalo/stored-updates", encode(block->height, parts[index]));
    return check_updates(parts[index], certificate.header, block->version, key);
  });
  if (fetched.peer) votes.set_votes(*fetched.peer, unproven_digests);
  for (size_t index = 0; index < valid_count; ++index) {
    if (unproven_digests[index] != Hash() && !votes.is_confirmed(unproven_digests[index], committee))
      return {.stored_height_count = index, .is_unconfirmed = true};
    if (!context.check_write(context.results->put_updates(last_height - index, parts[index]))) return {};
  }
  return {valid_count};
}

// The heights of `range` that `heights` lacks, ascending.
std::vector<HeightRange> find_absent_ranges(const RangeSet& heights, HeightRange range) {
  std::vector<HeightRange> absent;
  for (uint64_t first = heights.find_next_absent(range.first.value); first <= range.last.value;) {
    const auto next = heights.get_ranges().upper_bound(first);
    const Height last = next == heights.get_ranges().end() ? range.last : std::min(range.last, Height(next->first - 1));
    absent.push_back({Height(first), last});
    first = heights.find_next_absent(last.value + 1);
  }
  return absent;
}

// Up to `last_height`, the heights whose block, certificate and outputs are all stored.
RangeSet get_result_heights(const storage::ResultStore& store, Height last_height) {
  RangeSet heights = store.get_heights(ResultPart::block);
  for (const ResultPart part : {ResultPart::certificate, ResultPart::outputs}) {
    for (const auto [first, last] : find_absent_ranges(store.get_heights(part), {Height(1), last_height})) {
      heights.erase(first.value, last.value);
    }
  }
  return heights;
}

}  // namespace

StorageResult<> store_executed_block(Context& context, const ExecutedBlock& executed,
                                     const ResultCertificate& certificate) {
  storage::ResultStore& store = *context.results;
  const FullBlock& block = executed.source.block;
  const execution::BlockResult& result = *executed.result;
  const Height height = block.block->height;
  const auto is_needed = [&](ResultPart part) {
    return !executed.source.is_stored || !is_stored(context, part, height);
  };
  if (!check_stored_root(context, {height, certificate.header.hash}, certificate)) {
    return storage::make_storage_error(storage::ErrorKind::fatal, "another result of height {} is stored", height);
  }
  if (is_needed(ResultPart::block)) {
    TUVALO_TRY(store.put_block(TUVALO_TRY(storage::log_batches(*context.log, block.block, block.batches))));
  }
  if (is_needed(ResultPart::outputs)) {
    TUVALO_TRY(store.put_outputs(height, encode(result.public_result), result.outputs));
  }
  if (is_needed(ResultPart::updates)) TUVALO_TRY(store.put_updates(height, make_stored_updates(result)));
  if (is_needed(ResultPart::certificate)) TUVALO_TRY(store.put_certificate(certificate));
  return {};
}

Bytes read_history(Context& context, const HistoryRequest& request) {
  Bytes encoding;
  const uint64_t height_count =
      std::min<uint64_t>({request.height_count, max_history_height_count, request.last_height.value});
  for (uint64_t index = 0; index < height_count && encoding.size() < reply_bytes; ++index) {
    const size_t old_size = encoding.size();
    if (!append_part(context, request.part, request.last_height - index, encoding)) break;
    // Only a single height is sent in slices, because each slice reads all of it again.
    if (index > 0 && encoding.size() > reply_bytes) {
      encoding.resize(old_size);
      break;
    }
  }
  return encoding;
}

Height find_lower_height(const storage::ResultStore& store, const HistoryRequest& request) {
  // A peer chooses the height, so it may be at either end of the range of integers.
  const uint64_t end =
      std::min(request.last_height.value, store.get_heights(ResultPart::block).get_last().value_or(0) + 1);
  const RangeSet heights = request.part == HistoryPart::updates ? store.get_heights(ResultPart::updates)
                                                                : get_result_heights(store, Height(end));
  const auto above = heights.get_ranges().lower_bound(end);
  return Height(above == heights.get_ranges().begin() ? 0 : std::min(std::prev(above)->second, end - 1));
}

Result<> check_history(const HeightHistory& history, const TrustedRoot& expected) {
  const Hashed<ResultHeader>& header = history.certificate.header;
  if (header.hash != expected.root || header.height != expected.height) return make_error("the result root is wrong");
  if (history.block->hash != header.block_hash) return make_error("the block does not match block_hash");
  if (!history.outputs.matches_header(header))
    return make_error("the public result and outputs do not match public_hash and output_root");
  return {};
}

HistoryCheck store_fetched_history(Context& context, const FetchedHistory& fetched, const TrustedRoot& newest,
                                   const CommitteeChain& committees, const execution::KeyRing& keys,
                                   HistoryVotes& votes) {
  if (fetched.request.last_height < context.results->get_first_result_height()) return {.is_pruned = true};
  if (fetched.request.part == HistoryPart::updates)
    return store_fetched_updates(context, fetched, committees.get_newest(), keys, votes);
  return store_fetched_results(context, fetched, newest, committees, votes);
}

void scrub_history(Context& context, HeightRange heights, const CommitteeChain& committees) {
  SignatureChecker checker;
  context.check_write(context.results->probe_files([&](const ResultCertificate& certificate) {
    return committees.check_certificate(certificate, checker).has_value();
  }));
  for (Height height = heights.first; height <= heights.last; ++height) read_height(context, height);
}

size_t scrub_epoch_proofs(Context& context, std::span<const EpochProofPtr> proofs, size_t first_index) {
  constexpr size_t scrub_epoch_count = 8;
  const auto is_readable = [&](const EpochProofPtr& proof) {
    return context.check_read(context.results->get_epoch_proof(proof->info.epoch)).has_value();
  };
  const size_t end_index = std::min(first_index + scrub_epoch_count, proofs.size());
  for (size_t index = first_index; index < end_index; ++index) is_readable(proofs[index]);
  if (context.results->get_heights(ResultPart::epoch_proof).find_next_absent(1) <= proofs.size()) {
    for (const EpochProofPtr& proof : proofs) {
      if (!is_readable(proof) && !context.check_write(context.results->put_epoch_proof(*proof))) break;
    }
  }
  return end_index < proofs.size() ? end_index : 0;
}

std::vector<HistoryGap> find_history_gaps(const storage::ResultStore& store, Height last_height,
                                          Height first_update_height) {
  const RangeSet result_heights = get_result_heights(store, last_height);
  std::vector<HistoryGap> gaps;
  const RangeSet update_heights = store.get_heights(ResultPart::updates);
  for (const auto& [first, last] : result_heights.get_ranges()) {
    const HeightRange retained{std::max(Height(first), first_update_height), std::min(Height(last), last_height)};
    for (const HeightRange range : find_absent_ranges(update_heights, retained))
      gaps.push_back({range, HistoryPart::updates});
  }
  for (const HeightRange range : find_absent_ranges(result_heights, {store.get_first_result_height(), last_height}))
    gaps.push_back({range, HistoryPart::results});
  return gaps;
}

}  // namespace tuvalo::ledger

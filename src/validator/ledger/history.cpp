#include "ledger/history.hpp"

#include <spdlog/spdlog.h>

#include "protocol/note.hpp"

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

// A dummy leaf has no update, and is stored under an id that no account has.
AccountId get_dummy_id(const Hash& leaf) { return crypto::truncate_bytes<sizeof(AccountId)>(leaf); }

std::vector<StoredUpdate> make_stored_updates(const execution::AccountUpdates& updates) {
  std::vector<StoredUpdate> stored;
  stored.reserve(updates.get_tree().get_leaf_count());
  for (const Hash& leaf : updates.get_tree().get_leaves()) stored.push_back({get_dummy_id(leaf), leaf, {}});
  for (size_t index = 0; index < updates.get_updates().size(); ++index) {
    const AccountUpdate& update = updates.get_updates()[index];
    StoredUpdate& entry = stored[updates.get_leaf_index(index)];
    entry.account_id = update.account;
    entry.update = encode(update);
  }
  return stored;
}

std::optional<HeightHistory> read_height(Context& context, Height height, bool has_updates) {
  auto block = context.check_read(context.results->get_block(height));
  auto certificate = context.check_read(context.results->get_certificate(height));
  auto outputs = context.check_read(context.results->get_outputs(height));
  if (!block || !certificate || !outputs) return std::nullopt;
  return HeightHistory{block->block, std::move(*certificate), std::move(*outputs),
                       has_updates ? context.check_read(context.results->get_updates(height)) : std::nullopt};
}

// A peer can pass an update off as a dummy. Readers follow each account's links, so that makes a read fail, not lie.
Result<> check_updates(std::span<const StoredUpdate> updates, const Hash& update_root) {
  std::vector<Hash> leaves;
  leaves.reserve(updates.size());
  for (const auto& [account_id, leaf, update] : updates) {
    static_assert(std::is_same_v<std::tuple_element_t<0, decltype(AccountUpdate().get_fields())>, AccountId&>);
    const bool is_valid = update.empty() ? account_id == get_dummy_id(leaf)
                                         : crypto::compute_tagged_hash(AccountUpdate::tag, update) == leaf &&
                                               Decoder(update).read<AccountId>() == account_id;
    if (!is_valid) return make_error("an account update does not match its leaf");
    leaves.push_back(leaf);
  }
  if (crypto::compute_merkle_root(leaves) != update_root) return make_error("the updates do not match update_root");
  return {};
}

StorageResult<> store_missing_parts(Context& context, const HeightHistory& history) {
  storage::ResultStore& store = *context.results;
  const Height height = history.block->height;
  if (!is_stored(context, ResultPart::block, height)) TUVALO_TRY(store.put_block({history.block}));
  if (!is_stored(context, ResultPart::outputs, height)) {
    TUVALO_TRY(store.put_outputs(height, history.outputs.public_result, history.outputs.outputs));
  }
  if (history.updates && !is_stored(context, ResultPart::updates, height)) {
    TUVALO_TRY(store.put_updates(height, *history.updates));
  }
  if (!is_stored(context, ResultPart::certificate, height)) TUVALO_TRY(store.put_certificate(history.certificate));
  return {};
}

std::optional<TrustedRoot> find_trusted_root(Context& context, Height height, const TrustedRoot& newest) {
  if (height == newest.height) return newest;
  const auto certificate = context.check_read(context.results->get_certificate(height + 1));
  if (!certificate) return std::nullopt;
  return TrustedRoot{height, certificate->header.previous_root};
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
  if (is_needed(ResultPart::block)) {
    TUVALO_TRY(store.put_block(TUVALO_TRY(storage::log_batches(*context.log, block.block, block.batches))));
  }
  if (is_needed(ResultPart::outputs)) {
    TUVALO_TRY(store.put_outputs(height, encode(result.public_result), result.outputs));
  }
  if (is_needed(ResultPart::updates)) TUVALO_TRY(store.put_updates(height, make_stored_updates(result.updates)));
  if (is_needed(ResultPart::certificate)) TUVALO_TRY(store.put_certificate(certificate));
  return {};
}

Bytes read_history(Context& context, const HistoryRequest& request) {
  Bytes encoding;
  const uint64_t height_count =
      std::min<uint64_t>({request.height_count, max_history_height_count, request.last_height.value});
  for (uint64_t index = 0; index < height_count && encoding.size() < reply_bytes; ++index) {
    const Height height = request.last_height - index;
    const std::optional<HeightHistory> history = read_height(context, height, height >= request.first_update_height);
    if (!history) break;
    const size_t old_size = encoding.size();
    Encoder(encoding).write(*history);
    // Only a single height is sent in slices, because each slice reads all of it again.
    if (index > 0 && encoding.size() > reply_bytes) {
      encoding.resize(old_size);
      break;
    }
  }
  return encoding;
}

Result<> check_history(const HeightHistory& history, const TrustedRoot& expected) {
  const Hashed<ResultHeader>& header = history.certificate.header;
  if (header.hash != expected.root || header.height != expected.height) return make_error("the result root is wrong");
  if (history.block->hash != header.block_hash) return make_error("the block does not match block_hash");
  if (crypto::compute_tagged_hash(PublicResult::tag, history.outputs.public_result) != header.public_hash) {
    return make_error("the public result does not match public_hash");
  }
  if (compute_output_root(history.outputs.outputs) != header.output_root) {
    return make_error("the outputs do not match output_root");
  }
  if (history.updates) return check_updates(*history.updates, header.update_root);
  return {};
}

size_t store_fetched_history(Context& context, const FetchedHistory& fetched, const TrustedRoot& newest,
                             const CommitteeChain& committees) {
  std::optional<TrustedRoot> expected = find_trusted_root(context, fetched.request.last_height, newest);
  SignatureChecker checker;
  const auto check_all = [&](const HeightHistory& history) -> Result<> {
    TUVALO_TRY(check_history(history, *expected));
    const ResultCertificate& certificate = history.certificate;
    const CommitteePtr committee = committees.find_committee(certificate.header.epoch);
    if (committee == nullptr) return make_error("epoch {} is unknown", certificate.header.epoch);
    return checker.check(*committee, certificate.get_statement(), certificate.signatures, Threshold::one_honest);
  };

  Decoder decoder(fetched.encoding);
  size_t height_count = 0;
  for (; expected && height_count < fetched.request.height_count && !decoder.get_remaining().empty(); ++height_count) {
    const auto history = decoder.read<HeightHistory>();
    if (!decoder.is_valid()) break;
    if (const Result<> checked = check_all(history); !checked) {
      spdlog::warn("a peer sent invalid history for height {}: {}", expected->height, checked.error().message);
      break;
    }
    if (!context.check_write(store_missing_parts(context, history))) break;
    expected = TrustedRoot{expected->height - 1, history.certificate.header.previous_root};
  }
  return height_count;
}

void scrub_history(Context& context, HeightRange heights) {
  for (Height height = heights.first; height <= heights.last; ++height) read_height(context, height, false);
}

std::vector<HeightRange> find_history_gaps(const storage::ResultStore& store, Height last_height,
                                           Height first_update_height) {
  std::vector<HeightRange> gaps;
  for (const ResultPart part : {ResultPart::block, ResultPart::certificate, ResultPart::outputs, ResultPart::updates}) {
    Height next = part == ResultPart::updates ? std::max(first_update_height, Height(1)) : Height(1);
    const RangeSet heights = store.get_heights(part);
    for (const auto& [first, last] : heights.get_ranges()) {
      if (first > last_height.value) break;
      if (first > next.value) gaps.push_back({next, Height(first - 1)});
      next = std::max(next, Height(last + 1));
    }
    if (next <= last_height) gaps.push_back({next, last_height});
  }
  std::ranges::sort(gaps, {}, &HeightRange::first);
  std::vector<HeightRange> merged;
  for (const HeightRange& gap : gaps) {
    if (merged.empty() || merged.back().last + 1 < gap.first) merged.push_back(gap);
    merged.back().last = std::max(merged.back().last, gap.last);
  }
  return merged;
}

}  // namespace tuvalo::ledger

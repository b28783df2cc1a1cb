#include "execution/stream_table.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "execution/fixed_bytes_equal.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::execution {

using namespace protocol;
using exchange::AccountIndex;

namespace {

constexpr size_t unfunded_stream_count = 8;
constexpr size_t funded_stream_count = 128;
constexpr size_t unfunded_waiting_weight = 4;
constexpr size_t funded_waiting_weight = 64;
constexpr Money balance_per_waiting_weight{10 * micro_usd_per_usd};
constexpr size_t max_waiting_weight = max_waiting_action_count / 2;
// The memory of an idle account's streams is freed within this many blocks.
constexpr size_t sweep_blocks = 1024;
// Earlier formats of the state hold single actions.
constexpr uint32_t first_bundle_format = 4;

constexpr auto get_stream_key = [](const auto& stream) { return std::tie(stream.id, stream.signer); };

}  // namespace

size_t compute_max_stream_count(bool is_account_key, bool is_funded) {
  return (is_funded ? funded_stream_count : unfunded_stream_count) * (is_account_key ? 2 : 1);
}

size_t compute_waiting_weight(bool is_funded, Money balance) {
  const auto backed_weight =
      static_cast<size_t>(std::max<int64_t>(0, balance.value) / balance_per_waiting_weight.value);
  return std::min((is_funded ? funded_waiting_weight : unfunded_waiting_weight) + backed_weight, max_waiting_weight);
}

void StreamTable::prefetch_streams(AccountIndex account) const {
  if (account >= accounts_.size() || accounts_[account].streams.empty()) return;
  const Stream& stream = accounts_[account].streams.front();
  __builtin_prefetch(&stream);
  __builtin_prefetch(reinterpret_cast<const char*>(&stream + 1) - 1);
}

bool StreamTable::WaitingBundle::has_only_cancels() const {
  return std::ranges::all_of(actions, [](const WaitingAction& action) { return action.cancel_result.has_value(); });
}

void StreamTable::WaitingBundle::decode_from(Decoder& decoder) {
  if (decoder.get_format_version() >= first_bundle_format) return decoder.read(expiry, deadline, is_atomic, actions);
  WaitingAction& action = actions.emplace_back();
  decoder.read(action.id, expiry, action.body, deadline, action.cancel_result);
}

bool StreamTable::Stream::has_used_sequence(uint64_t first, uint64_t last) const {
  if (first <= passed_sequence) return true;
  const auto next = waiting.upper_bound(last);
  return next != waiting.begin() && std::prev(next)->second->actions.back().body.stream.sequence >= first;
}

void StreamTable::add_bundle(const BundleRef& bundle, ActionExecutor& executor) {
  const uint64_t first_sequence = bundle.get_first_position().sequence;
  Stream* stream = find_or_open_stream(bundle, executor);
  if (stream == nullptr) return refuse_bundle(bundle, ActionRefusal::too_many_streams, executor);
  if (stream->has_used_sequence(first_sequence, bundle.get_last_sequence()))
    return refuse_bundle(bundle, ActionRefusal::skipped, executor);
  if (first_sequence - 1 > stream->passed_sequence) return add_early_bundle(*stream, bundle, executor);
  execute_next(*stream, bundle, executor);
  if (!stream->waiting.empty()) advance_stream(bundle.account, *stream, first_sequence, executor);
}

// An action that was signed before the stream's last one expires within max_expiry_blocks of that one's execution.
bool StreamTable::has_expired(const Stream& stream) const { return stream.last_height + max_expiry_blocks < height_; }

void StreamTable::erase_expired_streams(AccountStreams& account) const {
  std::erase_if(account.streams, [&](const Stream& stream) { return has_expired(stream); });
}

StreamTable::Stream* StreamTable::find_or_open_stream(const BundleRef& bundle, ActionExecutor& executor) {
  if (bundle.account >= accounts_.size()) accounts_.resize(bundle.account + 1);
  std::vector<Stream>& streams = accounts_[bundle.account].streams;
  const uint64_t id = bundle.get_first_position().id;
  auto found = std::ranges::lower_bound(streams, id, {}, &Stream::id);
  for (; found != streams.end() && found->id == id; ++found) {
    if (FixedBytesEqual()(found->signer, bundle.signer) && !has_expired(*found)) return &*found;
  }
  erase_expired_streams(accounts_[bundle.account]);
  // Evicting a stream instead would let its earlier actions execute after its later ones.
  if (streams.size() >= executor.get_max_stream_count(bundle)) return nullptr;
  Stream stream{.id = id, .signer = bundle.signer, .last_height = height_};
  found = std::ranges::lower_bound(streams, get_stream_key(stream), {}, get_stream_key);
  return &*streams.insert(found, std::move(stream));
}

void StreamTable::execute_next(Stream& stream, const BundleRef& bundle, ActionExecutor& executor) {
  const bool has_predecessor =
      stream.has_taken_effect && stream.passed_sequence == bundle.get_first_position().sequence - 1;
  stream.has_taken_effect = execute_bundle(bundle, has_predecessor, executor);
  stream.passed_sequence = bundle.get_last_sequence();
  stream.last_height = height_;
}

void StreamTable::add_early_bundle(Stream& stream, const BundleRef& bundle, ActionExecutor& executor) {
  const StreamPosition& position = bundle.get_first_position();
  const auto is_cancel = [](const ActionRef& action) { return is_named_cancel(action.body->operation); };
  const bool has_only_cancels = std::ranges::all_of(bundle.actions, is_cancel);
  if (position.awaited_count < UINT16_MAX) {
    advance_stream(bundle.account, stream, position.sequence - 1 - position.awaited_count, executor);
  }
  new_gaps_.push_back({bundle.actions.front().body->account, stream.signer, stream.id,
                       has_only_cancels ? stream.passed_sequence + 1 : position.sequence});
  if (stream.passed_sequence == position.sequence - 1) {
    execute_next(stream, bundle, executor);
    return advance_stream(bundle.account, stream, position.sequence, executor);
  }

  // Clients report an action as dropped once its expiry height has passed, so it never waits beyond that.
  const Height deadline = has_only_cancels ? height_ + default_expiry_blocks
                                           : std::min(height_ + max_stream_wait_blocks, bundle.expiry.height);
  WaitingBundle entry{bundle.expiry, deadline, bundle.is_atomic};
  entry.actions.reserve(bundle.actions.size());
  for (const ActionRef& action : bundle.actions) {
    entry.actions.push_back({*action.id, *action.body});
    if (is_cancel(action)) entry.actions.back().cancel_result = executor.execute_action(bundle, action);
  }
  stream.last_height = height_;
  stream.waiting.emplace(position.sequence, std::make_shared<const WaitingBundle>(std::move(entry)));
  waiting_count_ += bundle.actions.size();
  if (accounts_[bundle.account].waiting_count == 0) waiting_accounts_.insert(bundle.account);
  accounts_[bundle.account].waiting_count += bundle.actions.size();
}

void StreamTable::advance_stream(AccountIndex account, Stream& stream, uint64_t sequence, ActionExecutor& executor) {
  while (!stream.waiting.empty() && stream.waiting.begin()->first - 1 <= std::max(sequence, stream.passed_sequence)) {
    const auto node = stream.waiting.extract(stream.waiting.begin());
    const WaitingBundle& entry = *node.mapped();
    subtract_waiting_count(account, entry.actions.size());
    boost::container::small_vector<ActionRef, 32> actions;
    for (const auto& [id, body, cancel_result] : entry.actions) actions.push_back({&id, &body, {}, cancel_result});
    execute_next(stream,
                 {account, stream.signer, entry.expiry, {actions.data(), actions.size()}, entry.is_atomic, true},
                 executor);
  }
  if (stream.passed_sequence < sequence) {
    stream.passed_sequence = sequence;
    stream.has_taken_effect = false;
  }
  stream.last_height = height_;
}

void StreamTable::erase_waiting_bundles(AccountIndex account, Stream& stream, const auto& predicate) {
  absl::erase_if(stream.waiting, [&](const auto& entry) {
    if (!predicate(*entry.second)) return false;
    subtract_waiting_count(account, entry.second->actions.size());
    return true;
  });
}

void StreamTable::release_due_actions(AccountIndex account, Height max_deadline, ActionExecutor& executor) {
  const auto is_due = [&](const WaitingBundle& bundle) { return bundle.deadline <= max_deadline; };
  for (Stream& stream : accounts_[account].streams) {
    const auto last_due = std::find_if(stream.waiting.rbegin(), stream.waiting.rend(), [&](const auto& entry) {
      return is_due(*entry.second) && !entry.second->has_only_cancels();
    });
    if (last_due != stream.waiting.rend()) advance_stream(account, stream, last_due->first, executor);
    erase_waiting_bundles(account, stream, is_due);
  }
}

void StreamTable::forget_cancels(AccountIndex account) {
  for (Stream& stream : accounts_[account].streams)
    erase_waiting_bundles(account, stream, std::mem_fn(&WaitingBundle::has_only_cancels));
}

void StreamTable::release_excess_actions(ActionExecutor& executor) {
  std::vector<std::pair<size_t, AccountIndex>> loads;
  loads.reserve(waiting_accounts_.size());
  for (const AccountIndex account : waiting_accounts_) {
    loads.emplace_back(accounts_[account].waiting_count * max_waiting_weight / executor.get_waiting_weight(account),
                       account);
  }
  std::ranges::sort(loads, std::greater());
  for (auto load = loads.begin(); load != loads.end() && waiting_count_ > max_waiting_action_count; ++load) {
    forget_cancels(load->second);
  }
}

void StreamTable::subtract_waiting_count(AccountIndex account, size_t count) {
  accounts_[account].waiting_count -= count;
  waiting_count_ -= count;
}

void StreamTable::end_block(ActionExecutor& executor) {
  for (const AccountIndex account : waiting_accounts_) release_due_actions(account, height_, executor);
  if (waiting_count_ > max_waiting_action_count) release_excess_actions(executor);
  std::erase_if(waiting_accounts_, [&](AccountIndex account) { return accounts_[account].waiting_count == 0; });
  for (size_t account = height_.value % sweep_blocks; account < accounts_.size(); account += sweep_blocks) {
    erase_expired_streams(accounts_[account]);
    accounts_[account].streams.shrink_to_fit();
  }
}

void StreamTable::list_gaps(AccountIndex index, const AccountId& account, std::vector<StreamGap>& gaps) const {
  for (const Stream& stream : accounts_[index].streams) {
    if (has_expired(stream)) continue;
    gaps.push_back({account, stream.signer, stream.id,
                    stream.waiting.empty() ? stream.passed_sequence + 1 : stream.waiting.rbegin()->first});
  }
}

void StreamTable::encode_to(Encoder& encoder) const {
  const auto is_live = [&](const Stream& stream) { return !has_expired(stream); };
  encoder.write(height_, static_cast<uint32_t>(accounts_.size()));
  for (const AccountStreams& account : accounts_) {
    encoder.write(static_cast<uint32_t>(std::ranges::count_if(account.streams, is_live)));
    for (const Stream& stream : account.streams) {
      if (is_live(stream)) encoder.write(stream);
    }
  }
}

void StreamTable::decode_from(Decoder& decoder) {
  *this = {};
  decoder.read(height_);
  for (std::vector<Stream>& streams : decoder.read<std::vector<std::vector<Stream>>>()) {
    if (std::ranges::adjacent_find(streams, std::greater_equal(), get_stream_key) != streams.end()) {
      decoder.fail("an account's streams are not ascending");
    }
    size_t waiting_count = 0;
    for (const Stream& stream : streams) {
      if (has_expired(stream)) decoder.fail("a stream has expired");
      for (const auto& [sequence, entry] : stream.waiting) {
        if (entry->actions.empty() || sequence != entry->actions.front().body.stream.sequence || sequence == 0 ||
            sequence - 1 <= stream.passed_sequence) {
          decoder.fail("a waiting bundle follows no gap");
        }
        waiting_count += entry->actions.size();
      }
    }
    if (waiting_count > 0) waiting_accounts_.insert(static_cast<AccountIndex>(accounts_.size()));
    waiting_count_ += waiting_count;
    accounts_.push_back({std::move(streams), waiting_count});
  }
}

}  // namespace tuvalo::execution

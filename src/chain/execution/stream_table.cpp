#include "execution/stream_table.hpp"

#include <algorithm>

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

constexpr auto get_stream_key = [](const auto& stream) { return std::tie(stream.id, stream.signer); };

void refuse_unless_cancel(const ActionRef& action, ActionRefusal refusal, ActionExecutor& executor) {
  if (is_named_cancel(action.body.operation)) {
    executor.execute_action(action, false);
  } else {
    executor.refuse_action(action, refusal);
  }
}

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

void StreamTable::add_action(const ActionRef& action, ActionExecutor& executor) {
  const StreamPosition& position = action.body.stream;
  Stream* stream = find_or_open_stream(action, executor);
  if (stream == nullptr) return refuse_unless_cancel(action, ActionRefusal::too_many_streams, executor);
  if (position.sequence <= stream->passed_sequence || stream->waiting.contains(position.sequence)) {
    return refuse_unless_cancel(action, ActionRefusal::skipped, executor);
  }
  if (position.sequence - 1 > stream->passed_sequence) return add_early_action(*stream, action, executor);
  execute_next(*stream, action, false, executor);
  if (!stream->waiting.empty()) advance_stream(action.account, *stream, position.sequence, executor);
}

// An action that was signed before the stream's last one expires within max_expiry_blocks of that one's execution.
bool StreamTable::has_expired(const Stream& stream) const { return stream.last_height + max_expiry_blocks < height_; }

void StreamTable::erase_expired_streams(AccountStreams& account) const {
  std::erase_if(account.streams, [&](const Stream& stream) { return has_expired(stream); });
}

StreamTable::Stream* StreamTable::find_or_open_stream(const ActionRef& action, ActionExecutor& executor) {
  if (action.account >= accounts_.size()) accounts_.resize(action.account + 1);
  std::vector<Stream>& streams = accounts_[action.account].streams;
  const uint64_t id = action.body.stream.id;
  auto found = std::ranges::lower_bound(streams, id, {}, &Stream::id);
  for (; found != streams.end() && found->id == id; ++found) {
    if (FixedBytesEqual()(found->signer, action.signer) && !has_expired(*found)) return &*found;
  }
  erase_expired_streams(accounts_[action.account]);
  // Evicting a stream instead would let its earlier actions execute after its later ones.
  if (streams.size() >= executor.get_max_stream_count(action)) return nullptr;
  Stream stream{.id = id, .signer = action.signer, .last_height = height_};
  found = std::ranges::lower_bound(streams, get_stream_key(stream), {}, get_stream_key);
  return &*streams.insert(found, std::move(stream));
}

void StreamTable::execute_next(Stream& stream, const ActionRef& action, bool has_waited, ActionExecutor& executor) {
  const StreamPosition& position = action.body.stream;
  const bool has_predecessor = stream.has_taken_effect && stream.passed_sequence == position.sequence - 1;
  const bool is_refused = position.requires_predecessor && !has_predecessor && !is_named_cancel(action.body.operation);
  if (is_refused) executor.refuse_action(action, ActionRefusal::predecessor_failed);
  stream.has_taken_effect = !is_refused && executor.execute_action(action, has_waited);
  stream.passed_sequence = position.sequence;
  stream.last_height = height_;
}

void StreamTable::add_early_action(Stream& stream, const ActionRef& action, ActionExecutor& executor) {
  const StreamPosition& position = action.body.stream;
  const bool is_cancel = is_named_cancel(action.body.operation);
  if (position.awaited_count < UINT16_MAX) {
    advance_stream(action.account, stream, position.sequence - 1 - position.awaited_count, executor);
  }
  new_gaps_.push_back(
      {action.body.account, stream.signer, stream.id, is_cancel ? stream.passed_sequence + 1 : position.sequence});
  if (stream.passed_sequence == position.sequence - 1) {
    execute_next(stream, action, false, executor);
    return advance_stream(action.account, stream, position.sequence, executor);
  }

  // Clients report an action as dropped once its expiry height has passed, so it never waits beyond that.
  WaitingAction entry{action.id, action.expiry, action.body,
                      std::min(height_ + max_stream_wait_blocks, action.expiry.height)};
  if (is_cancel) {
    entry.cancel_result = executor.execute_action(action, false);
    entry.deadline = std::max(entry.deadline, height_ + default_expiry_blocks);
  }
  stream.last_height = height_;
  stream.waiting.emplace(position.sequence, std::make_shared<const WaitingAction>(entry));
  ++waiting_count_;
  if (accounts_[action.account].waiting_count++ == 0) waiting_accounts_.insert(action.account);
}

void StreamTable::advance_stream(AccountIndex account, Stream& stream, uint64_t sequence, ActionExecutor& executor) {
  while (!stream.waiting.empty() && stream.waiting.begin()->first - 1 <= std::max(sequence, stream.passed_sequence)) {
    const auto node = stream.waiting.extract(stream.waiting.begin());
    const WaitingAction& entry = *node.mapped();
    subtract_waiting_count(account, 1);
    if (entry.cancel_result) {
      stream.passed_sequence = node.key();
      stream.has_taken_effect = *entry.cancel_result;
    } else {
      execute_next(stream, {account, entry.id, stream.signer, entry.expiry, entry.body}, true, executor);
    }
  }
  if (stream.passed_sequence < sequence) {
    stream.passed_sequence = sequence;
    stream.has_taken_effect = false;
  }
  stream.last_height = height_;
}

void StreamTable::release_due_actions(AccountIndex account, Height max_deadline, ActionExecutor& executor) {
  const auto is_due = [&](const auto& entry) { return entry.second->deadline <= max_deadline; };
  for (Stream& stream : accounts_[account].streams) {
    const auto last_due = std::find_if(stream.waiting.rbegin(), stream.waiting.rend(), [&](const auto& entry) {
      return is_due(entry) && !entry.second->cancel_result;
    });
    if (last_due != stream.waiting.rend()) advance_stream(account, stream, last_due->first, executor);
    subtract_waiting_count(account, absl::erase_if(stream.waiting, is_due));
  }
}

void StreamTable::forget_cancels(AccountIndex account) {
  for (Stream& stream : accounts_[account].streams) {
    subtract_waiting_count(account, absl::erase_if(stream.waiting, [](const auto& entry) {
                             return entry.second->cancel_result.has_value();
                           }));
  }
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
        if (sequence != entry->body.stream.sequence || sequence == 0 || sequence - 1 <= stream.passed_sequence) {
          decoder.fail("a waiting action follows no gap");
        }
      }
      waiting_count += stream.waiting.size();
    }
    if (waiting_count > 0) waiting_accounts_.insert(static_cast<AccountIndex>(accounts_.size()));
    waiting_count_ += waiting_count;
    accounts_.push_back({std::move(streams), waiting_count});
  }
}

}  // namespace tuvalo::execution

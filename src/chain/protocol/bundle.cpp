#include "protocol/bundle.hpp"

#include "util/assert.hpp"

namespace tuvalo::protocol {
namespace {

using crypto::ActionSlot;

constexpr size_t group_size = 8;
constexpr size_t max_group_count = 16;
constexpr uint8_t requires_predecessor_flag = 0x80;
// An action's encoding is that of a variant with the alternatives of AccountOperation, and Register inserted at this
// index.
constexpr uint8_t registration_index = 4;

using ActionEncoding = FixedBytes<max_group_count * group_size>;

bool is_zero(ByteView bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

size_t round_up_to_slots(size_t byte_count) { return (byte_count + sizeof(ActionSlot) - 1) / sizeof(ActionSlot); }

void append_action(const Action& action, std::vector<ActionSlot>& slots) {
  const auto* body = std::get_if<AccountAction>(&action.body);
  crypto::hash_detail::ScratchBuffer scratch;
  Bytes& encoding = scratch.bytes;
  if (body != nullptr) {
    Encoder(encoding).write(body->operation);
    if (encoding[0] >= registration_index) ++encoding[0];
  } else {
    Encoder(encoding).write(registration_index, std::get<Register>(action.body));
  }
  while (!encoding.empty() && encoding.back() == 0) encoding.pop_back();
  TUVALO_ASSERT(encoding.size() <= sizeof(ActionEncoding));

  FixedBytes<1 + max_group_count + sizeof(ActionEncoding)> packed{};
  packed[0] = body != nullptr && body->stream.requires_predecessor ? requires_predecessor_flag : 0;
  size_t size = 1;
  size_t mask_offset = 0;
  for (size_t offset = 0; offset < encoding.size(); ++offset) {
    if (offset % group_size == 0) {
      ++packed[0];
      mask_offset = size++;
    }
    if (encoding[offset] == 0) continue;
    packed[mask_offset] |= 1U << (offset % group_size);
    packed[size++] = encoding[offset];
  }
  const size_t first_index = slots.size();
  slots.resize(first_index + round_up_to_slots(size));
  std::copy_n(packed.begin(), size, view_mutable_bytes(slots).begin() + first_index * sizeof(ActionSlot));
}

// Unpacks the action that starts `input` into `encoding`, which is zero. Returns its slot count, or 0 if it is not
// packed as append_action() would.
size_t unpack_action(ByteView input, ActionEncoding& encoding) {
  const size_t group_count = input[0] & ~requires_predecessor_flag;
  if (group_count > max_group_count) return 0;
  size_t size = 1;
  for (size_t group = 0; group < group_count; ++group) {
    if (size == input.size()) return 0;
    unsigned mask = input[size++];
    if (mask == 0 && group + 1 == group_count) return 0;
    for (; mask != 0; mask &= mask - 1) {
      if (size == input.size() || input[size] == 0) return 0;
      encoding[group * group_size + std::countr_zero(mask)] = input[size++];
    }
  }
  const size_t slot_count = round_up_to_slots(size);
  return is_zero(input.first(slot_count * sizeof(ActionSlot)).subspan(size)) ? slot_count : 0;
}

// Flattening turns the decoder's copies into loads of fixed size.
[[gnu::flatten]] bool decode_body(ActionEncoding& encoding, ActionBody& body) {
  static constexpr ActionEncoding zeros{};
  Decoder decoder(encoding);
  if (encoding[0] == registration_index) {
    decoder.read<uint8_t>();
    decoder.read(body.emplace<Register>());
  } else {
    if (encoding[0] > registration_index) --encoding[0];
    decoder.read(std::get<AccountAction>(body).operation);
  }
  const ByteView padding = decoder.get_remaining();
  return decoder.is_valid() && std::equal(padding.begin(), padding.end(), zeros.begin());
}

bool is_well_formed(const BundleHeader& header, const crypto::BundleHeaderBytes& bytes) {
  constexpr size_t atomic_offset = sizeof bytes - 2;
  if (bytes[atomic_offset] > 1 || header.reserved != 0) return false;
  if (header.first_sequence == 0) return header.stream_id == 0 && header.awaited_count == 0;
  return header.awaited_count < header.first_sequence;
}

bool decode_actions(const crypto::BundleView& bundle, std::vector<BundledAction>& actions) {
  const BundleHeader header = decode_bundle_header(bundle.header);
  if (!crypto::is_valid_slot_count(bundle.slots.size()) || !is_well_formed(header, bundle.header)) return false;
  for (size_t slot_index = 0, slot_count = 0; slot_index < bundle.slots.size(); slot_index += slot_count) {
    const ByteView input = view_bytes(bundle.slots.subspan(slot_index));
    StreamPosition stream = header.get_stream_position(actions.size());
    stream.requires_predecessor = (input[0] & requires_predecessor_flag) != 0;
    actions.push_back({{header.expiry, AccountAction{header.account, {}, stream}}, static_cast<uint8_t>(slot_index)});
    ActionBody& body = actions.back().action.body;
    ActionEncoding encoding{};
    slot_count = unpack_action(input, encoding);
    if (slot_count == 0 || !decode_body(encoding, body)) return false;
    if (stream.sequence < header.first_sequence || (stream.requires_predecessor && stream.sequence == 0)) return false;
    if (std::holds_alternative<Register>(body) && (slot_count != bundle.slots.size() || header.account != AccountId{} ||
                                                   stream.sequence != 0 || header.is_atomic))
      return false;
  }
  return true;
}

}  // namespace

StreamPosition BundleHeader::get_stream_position(size_t action_index) const {
  if (first_sequence == 0) return {};
  return {.id = stream_id,
          .sequence = first_sequence + action_index,
          .awaited_count = static_cast<uint16_t>(std::min<size_t>(awaited_count + action_index, UINT16_MAX))};
}

[[gnu::flatten]] BundleHeader decode_bundle_header(const crypto::BundleHeaderBytes& bytes) {
  return Decoder(bytes).read<BundleHeader>();
}

bool decode_bundle(const crypto::BundleView& bundle, std::vector<BundledAction>& actions) {
  actions.clear();
  if (!decode_actions(bundle, actions)) actions.clear();
  return !actions.empty();
}

size_t count_slots(const Action& action) {
  thread_local std::vector<ActionSlot> slots;
  slots.clear();
  append_action(action, slots);
  return slots.size();
}

crypto::SignedBundle encode_bundle(std::span<const Action> actions, bool is_atomic) {
  TUVALO_ASSERT(!actions.empty());
  BundleHeader header{.expiry = actions.front().expiry, .is_atomic = is_atomic};
  if (const auto* body = std::get_if<AccountAction>(&actions.front().body)) {
    header.account = body->account;
    header.stream_id = body->stream.id;
    header.first_sequence = body->stream.sequence;
    header.awaited_count = body->stream.awaited_count;
  }
  crypto::SignedBundle bundle;
  {
    crypto::hash_detail::ScratchBuffer scratch;
    Encoder(scratch.bytes).write(header);
    TUVALO_ASSERT(scratch.bytes.size() == bundle.header.size());
    std::ranges::copy(scratch.bytes, bundle.header.begin());
  }
  bundle.slots.reserve(actions.size());
  for (const Action& action : actions) append_action(action, bundle.slots);
  TUVALO_ASSERT(crypto::is_valid_slot_count(bundle.slots.size()));
  return bundle;
}

}  // namespace tuvalo::protocol

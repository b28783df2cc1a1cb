// Mutates any value that the codec can encode, one field at a time, so that the result still decodes and reaches the
// logic behind the decoder. Byte-level mutation rarely keeps counts, digests and signatures consistent.
#pragma once

#include "fuzz/choices.hpp"
#include "protocol/account_update.hpp"
#include "protocol/public_result.hpp"
#include "protocol/records.hpp"

namespace tuvalo::fuzz {

using codec_detail::is_instance;

template <class T>
concept Tuple = requires { std::tuple_size<T>::value; };
template <class T>
concept ByteArray = Tuple<T> && std::is_same_v<typename T::value_type, uint8_t>;

// Calls `visitor` on each part of `value`, and then on `value`. It passes shared pointees as mutable, so they must not
// be shared with anything else. A null pointer gets a pointee, because the codec has no encoding for null.
template <class T, class Visitor>
void visit_parts(T& value, Visitor& visitor) {
  const auto visit_all = [&](auto&... parts) { (visit_parts(parts, visitor), ...); };
  if constexpr (std::is_same_v<T, protocol::Batch>) {
    visit_all(value.header, value.signature, value.body);
  } else if constexpr (std::is_same_v<T, protocol::UnpaddedBatch>) {
    visit_all(static_cast<protocol::BatchPtr&>(value));
  } else if constexpr (std::is_same_v<T, protocol::BatchBody>) {
    visit_all(value.orders.entries, value.orders.entries.has_bundles, value.records, value.envelopes);
  } else if constexpr (std::is_same_v<T, protocol::Witnesses>) {
    visit_all(value.items, value.hash);
  } else if constexpr (std::is_base_of_v<protocol::Block, T>) {
    protocol::Payload& payload = value.payload;
    visit_all(value.epoch, value.round, value.height, value.is_epoch_tail, value.proposer, value.time_ms, value.parent,
              value.version, payload.lane_tips, payload.result_certificate, payload.next_epoch, payload.arrival_ranks);
  } else if constexpr (std::is_base_of_v<protocol::EpochInfo, T>) {
    visit_all(value.epoch, value.validators, value.keys, value.version);
  } else if constexpr (std::is_same_v<T, protocol::AccountUpdate>) {
    visit_all(value.account, value.height, value.is_registered, value.previous_height, value.salt, value.outcomes,
              value.events, value.balance, value.positions, value.first_note_index, value.stealth_addresses,
              value.withdrawals, value.first_fill_number, value.is_compact);
  } else if constexpr (std::is_same_v<T, protocol::OracleReport>) {
    visit_all(value.time_ms, value.prices);
  } else if constexpr (std::is_same_v<T, protocol::PublicResult>) {
    std::apply(visit_all, std::tuple_cat(value.get_fields(), std::tie(value.is_epoch_start, value.market_states)));
  } else if constexpr (requires { value.get_fields(); }) {
    std::apply(visit_all, value.get_fields());
  } else if constexpr (is_instance<T, std::optional>) {
    if (value) visit_all(*value);
  } else if constexpr (is_instance<T, std::shared_ptr>) {
    using Pointee = std::remove_const_t<typename T::element_type>;
    if (!value) value = std::make_shared<Pointee>();
    visit_all(const_cast<Pointee&>(*value));
  } else if constexpr (is_instance<T, std::variant>) {
    std::visit(visit_all, value);
  } else if constexpr (codec_detail::Sequence<T> && !std::is_same_v<T, Bytes> && !std::is_same_v<T, std::string>) {
    for (auto& element : value) visit_all(element);
  } else if constexpr (Tuple<T> && !ByteArray<T>) {
    std::apply(visit_all, value);
  }
  visitor(value);
}

// Neighbors of the old value, small values, and neighbors of powers of two, which include every type's limits.
inline uint64_t mutate_integer(uint64_t value, size_t bit_count, Choices& choices) {
  switch (choices.draw(6)) {
    case 0:
      return value + 1 + choices.draw(3);
    case 1:
      return value - 1 - choices.draw(3);
    case 2:
      return choices.draw(8);
    case 3:
      return ~choices.draw(3);
    case 4:
      return (uint64_t{1} << (bit_count - 1)) - choices.draw(2);
    default:
      return (uint64_t{1} << choices.draw(bit_count)) + choices.draw(3) - 1;
  }
}

template <class T>
void mutate_sequence(T& sequence, Choices& choices) {
  const uint64_t kind = choices.draw(8);
  if (sequence.empty() || kind == 0) return sequence.resize(sequence.size() + 1 + choices.draw(2));
  const size_t index = choices.draw(sequence.size());
  if (kind == 1) return sequence.clear();
  if (kind == 2) return sequence.resize(index);
  if (kind == 3) return std::swap(sequence[index], sequence.back());
  if (kind == 4) return void(sequence.erase(sequence.begin() + index));
  if constexpr (std::is_integral_v<typename T::value_type>) {
    if (kind == 5) return void(sequence[index] ^= 1U << choices.draw(8));
  }
  const typename T::value_type element = sequence[index];
  sequence.insert(sequence.begin() + index, kind == 6 ? 1 : choices.draw(40), element);
}

template <class T>
void mutate_part(T& value, Choices& choices) {
  if constexpr (std::is_same_v<T, bool>) {
    value = !value;
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(choices.draw(static_cast<uint64_t>(get_last_value(T{})) + 1));
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(mutate_integer(static_cast<uint64_t>(value), std::min<size_t>(8 * sizeof(T), 64), choices));
  } else if constexpr (ByteArray<T>) {
    if (choices.draw_chance(25)) return value.fill(0);
    value[choices.draw(value.size())] ^= 1U << choices.draw(8);
  } else if constexpr (is_instance<T, std::optional>) {
    value = value ? T() : T(std::in_place);
  } else if constexpr (is_instance<T, std::variant>) {
    [&, index = choices.draw(std::variant_size_v<T>)]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      ((Indexes == index ? void(value.template emplace<Indexes>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else {
    mutate_sequence(value, choices);
  }
}

template <class T>
concept Mutable = std::is_integral_v<T> || std::is_enum_v<T> || ByteArray<T> || is_instance<T, std::optional> ||
                  is_instance<T, std::variant> || codec_detail::Sequence<T>;

struct PartCollector {
  struct Part {
    void* value;
    void (*mutate)(void* value, Choices& choices);
  };
  std::vector<Part> parts;

  template <class T>
  void operator()(T& value) {
    if constexpr (Mutable<T>) {
      parts.push_back({&value, [](void* part, Choices& choices) { mutate_part(*static_cast<T*>(part), choices); }});
    }
  }
};

// Recomputes the hashes and digests that a mutation invalidated.
struct DigestUpdater {
  template <class T>
  void operator()(T& value) const {
    if constexpr (is_instance<T, protocol::Hashed>) {
      value.hash = crypto::hash_encoded(T::tag, value);
    } else if constexpr (std::is_same_v<T, protocol::Batch>) {
      value.body.orders.entries.layout.reset();
      value.header.body = value.body.compute_digest();
      (*this)(value.header);
    } else if constexpr (std::is_same_v<T, protocol::Witnesses>) {
      if (value.layout && value.layout->count_slots() == value.items.size()) return;
      value.layout = std::make_shared<crypto::PaddingLayout>(crypto::PaddingLayout{{}, Bytes(value.items.size(), 1)});
    }
  }
};

template <class T>
void mutate_value(T& value, Choices& choices, uint64_t mutation_count) {
  for (; mutation_count > 0; --mutation_count) {
    PartCollector collector;
    visit_parts(value, collector);
    if (collector.parts.empty()) break;
    const PartCollector::Part part = collector.parts[choices.draw(collector.parts.size())];
    part.mutate(part.value, choices);
  }
  const DigestUpdater updater;
  visit_parts(value, updater);
}

}  // namespace tuvalo::fuzz

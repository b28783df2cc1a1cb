// The encoding of util/codec.hpp with variable-length integers. Each integer of more than one byte, the count of a list
// included, is the shortest unsigned LEB128 of its value. A signed value n is first mapped to 2n, or to -2n - 1 if it
// is negative. Byte arrays, enums, options and variants are unchanged. Every value has exactly one encoding.
#pragma once

#include <limits>

#include "util/codec.hpp"

namespace tuvalo {

namespace codec_detail {

template <class T>
concept WideInteger = std::is_integral_v<T> && sizeof(T) > 1 && sizeof(T) <= 8;

inline constexpr uint8_t continuation_bit = 0x80;
inline constexpr size_t max_varint_size = 10;

}  // namespace codec_detail

class CompactEncoder {
 public:
  explicit CompactEncoder(Encoder& output) : output_(output) {}

  template <class... Ts>
  [[gnu::flatten]] void write(const Ts&... values) {
    (write_value(values), ...);
    flush();
  }

 private:
  void flush() { output_.write_bytes({pending_.data(), std::exchange(pending_size_, 0)}); }

  uint8_t* reserve(size_t size) {
    if (pending_size_ + size > pending_.size()) [[unlikely]]
      flush();
    return pending_.data() + pending_size_;
  }

  void write_varint(uint64_t value) {
    using codec_detail::continuation_bit;
    uint8_t* next = reserve(codec_detail::max_varint_size);
    for (; value >= continuation_bit; value >>= 7) *next++ = static_cast<uint8_t>(value | continuation_bit);
    *next++ = static_cast<uint8_t>(value);
    pending_size_ = next - pending_.data();
  }

  template <class T>
  void write_value(const T& value) {
    using namespace codec_detail;
    if constexpr (WideInteger<T> && std::is_signed_v<T>) {
      write_varint(static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(int64_t{value} >> 63));
    } else if constexpr (WideInteger<T>) {
      write_varint(value);
    } else if constexpr (is_raw<T> || std::is_enum_v<T> || std::is_same_v<T, bool>) {
      static_assert(alignof(T) == 1 && sizeof(T) <= sizeof pending_);
      std::memcpy(reserve(sizeof value), &value, sizeof value);
      pending_size_ += sizeof value;
    } else if constexpr (is_instance<T, std::optional>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (is_instance<T, std::variant>) {
      write_value(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { write_value(alternative); }, value);
    } else if constexpr (Sequence<T>) {
      write_varint(value.size());
      for (const auto& element : value) write_value(element);
    } else if constexpr (VariableStruct<T>) {
      value.write_fields([this](const auto&... fields) { (write_value(fields), ...); });
    } else {
      std::apply([&](const auto&... fields) { (write_value(fields), ...); }, value.get_fields());
    }
  }

  Encoder& output_;
  size_t pending_size_ = 0;
  FixedBytes<1024> pending_;
};

// A failure is that of `input`.
class CompactDecoder {
 public:
  explicit CompactDecoder(Decoder& input) : input_(input) {}

  template <class... Ts>
  [[gnu::flatten]] void read(Ts&... values) {
    (read_value(values), ...);
  }

 private:
  uint64_t read_varint(uint64_t max_value) {
    using codec_detail::continuation_bit;
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const auto byte = input_.read<uint8_t>();
      value |= uint64_t{byte & (continuation_bit - 1U)} << shift;
      if ((shift > 0 && byte == 0) || (shift == 63 && byte > 1) || value > max_value) {
        input_.fail("a variable-length integer is too large or not the shortest");
        return 0;
      }
      if (byte < continuation_bit) return value;
    }
  }

  template <class T>
  void read_value(T& value) {
    using namespace codec_detail;
    if constexpr (WideInteger<T>) {
      const uint64_t bits = read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>(std::is_signed_v<T> ? bits >> 1 ^ -(bits & 1) : bits);
    } else if constexpr (is_raw<T> || std::is_enum_v<T> || std::is_same_v<T, bool>) {
      input_.read(value);
    } else if constexpr (is_instance<T, std::optional>) {
      value.reset();
      if (input_.read<bool>()) read_value(value.emplace());
    } else if constexpr (is_instance<T, std::variant>) {
      read_alternative(value, input_.read<uint8_t>());
    } else if constexpr (Sequence<T>) {
      read_sequence(value);
    } else if constexpr (VariableStruct<T>) {
      value.read_fields(input_, [this](auto&... fields) { (read_value(fields), ...); });
    } else {
      std::apply([&](auto&... fields) { (read_value(fields), ...); }, value.get_fields());
    }
  }

  template <size_t Index = 0, class Variant>
  void read_alternative(Variant& value, size_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      input_.fail("a variant index is unknown");
    } else if (index == Index) {
      read_value(value.template emplace<Index>());
    } else {
      read_alternative<Index + 1>(value, index);
    }
  }

  template <class T>
  void read_sequence(T& value) {
    const size_t count =
        input_.charge_memory(input_.check_count(read_varint(UINT32_MAX)), sizeof(typename T::value_type));
    value.clear();
    value.reserve(count);
    while (value.size() < count && input_.is_valid()) read_value(value.emplace_back());
  }

  Decoder& input_;
};

}  // namespace tuvalo

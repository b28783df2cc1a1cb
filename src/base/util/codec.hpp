// The one canonical binary encoding of hashed, signed, sent and stored values. Every value has exactly one encoding,
// and decode() refuses a value that needs more memory than get_decoding_memory_limit() before it allocates that.
//
//   integer            little-endian, fixed width         struct     its TUVALO_FIELDS in order
//   bool               one byte, 0 or 1                   array      its elements
//   enum               its underlying integer             optional   a bool, then the value if present
//   vector, string     a u32 count, then the elements     variant    a u8 index, then the alternative
//   map, set           as a vector, keys ascending        shared_ptr the value; never null
//
// An enum needs `constexpr E get_last_value(E)` in its namespace; its values are 0 to that value without gaps.
// A class with private state defines `void encode_to(Encoder&) const` and `void decode_from(Decoder&)`.
// A struct whose fields depend on its value defines `write_fields(write)` and `read_fields(decoder, read)`, which serve
// this codec and the compact one.
// A stored struct gains fields with `TUVALO_FIELDS(old_field, since_format<2>, new_field)`. Encoding writes them all.
// Decoding skips those after the marker, which keep their values, if the Decoder's format version is lower.
#pragma once

#include <bit>
#include <chrono>
#include <cstring>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>
#include <variant>

#include "util/bytes.hpp"

// Lists the encoded fields of a struct. Without arguments it marks a struct that has none. The accessors are templates,
// so a translation unit instantiates a tuple only for the structs that it encodes.
#define TUVALO_FIELDS(...)                           \
  template <class Tie = ::tuvalo::codec_detail::Tie> \
  auto get_fields() {                                \
    return Tie()(__VA_ARGS__);                       \
  }                                                  \
  template <class Tie = ::tuvalo::codec_detail::Tie> \
  auto get_fields() const {                          \
    return Tie()(__VA_ARGS__);                       \
  }

namespace tuvalo {

static_assert(std::endian::native == std::endian::little);

namespace codec_detail {

struct Tie {
  auto operator()(auto&... fields) const { return std::tie(fields...); }
};

template <class T, template <class...> class Template>
inline constexpr bool is_instance = false;
template <template <class...> class Template, class... Args>
inline constexpr bool is_instance<Template<Args...>, Template> = true;

// True for types whose memory is their encoding and in which every bit pattern is valid.
template <class T>
inline constexpr bool is_raw = (std::is_integral_v<T> && !std::is_same_v<T, bool>) || std::is_same_v<T, __int128> ||
                               is_instance<T, std::chrono::duration>;
template <class T, size_t N>
inline constexpr bool is_raw<std::array<T, N>> = is_raw<T>;

template <class T>
concept Sequence = requires(T& sequence) { sequence.resize(0); };
template <class T>
concept VariableStruct = requires(const T& value) { value.write_fields(Tie()); };
template <class T>
concept Sorted = requires { typename T::key_compare; };

}  // namespace codec_detail

struct FormatMarker {
  uint32_t version = 0;
  TUVALO_FIELDS()
};
template <uint32_t Version>
inline constexpr FormatMarker since_format{Version};

class Encoder {
 public:
  // Appends to `output`.
  explicit Encoder(Bytes& output) : output_(output) {}

  void write_bytes(ByteView bytes) {
    flush();
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }

  template <class... Ts>
  void write(const Ts&... values) {
    write_values(values...);
    flush();
  }

 private:
  // Appending to a vector costs a call, so small fields are first collected in `pending_`.
  template <size_t Size>
  void write_fixed(const void* data) {
    if constexpr (Size > sizeof pending_ / 4) {
      write_bytes({static_cast<const uint8_t*>(data), Size});
    } else {
      if (pending_size_ + Size > sizeof pending_) flush();
      const size_t offset = std::exchange(pending_size_, pending_size_ + Size);
      std::memcpy(pending_.data() + offset, data, Size);
    }
  }

  void flush() { output_.insert(output_.end(), pending_.data(), pending_.data() + std::exchange(pending_size_, 0)); }

  template <class... Ts>
  void write_values(const Ts&... values) {
    (write_value(values), ...);
  }

  template <class T>
  void write_value(const T& value) {
    using namespace codec_detail;
    if constexpr (is_raw<T> || std::is_enum_v<T> || std::is_same_v<T, bool>) {
      write_fixed<sizeof value>(&value);
    } else if constexpr (requires { value.encode_to(*this); }) {
      value.encode_to(*this);
    } else if constexpr (VariableStruct<T>) {
      value.write_fields([this](const auto&... fields) { write_values(fields...); });
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([&](const auto&... fields) { write_values(fields...); }, value.get_fields());
    } else if constexpr (is_instance<T, std::optional>) {
      write_values(value.has_value());
      if (value) write_values(*value);
    } else if constexpr (is_instance<T, std::shared_ptr>) {
      write_values(*value);
    } else if constexpr (is_instance<T, std::variant>) {
      write_values(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { write_values(alternative); }, value);
    } else if constexpr (Sequence<T> || Sorted<T>) {
      write_values(static_cast<uint32_t>(value.size()));
      if constexpr (is_raw<typename T::value_type> && std::ranges::contiguous_range<T>) {
        write_bytes({reinterpret_cast<const uint8_t*>(value.data()), value.size() * sizeof(typename T::value_type)});
      } else {
        for (const auto& element : value) write_values(element);
      }
    } else {
      std::apply([&](const auto&... elements) { write_values(elements...); }, value);
    }
  }

  Bytes& output_;
  FixedBytes<512> pending_;
  size_t pending_size_ = 0;
};

inline constexpr size_t no_memory_limit = SIZE_MAX;

// For input that nothing has verified yet. A short encoding can stand for a large element, so a bound on the input's
// size is none on memory. The constant part holds a million trading events.
constexpr size_t get_decoding_memory_limit(size_t input_size) { return (size_t{192} << 20) + 4 * input_size; }

// After the first failure every read yields zeros, so callers check is_valid() once at the end.
class Decoder {
 public:
  // `memory_limit` bounds the bytes that the decoded containers allocate, beyond copies of the input.
  explicit Decoder(ByteView input, size_t memory_limit = no_memory_limit)
      : input_(input), remaining_memory_(memory_limit) {}

  bool is_valid() const { return failure_ == nullptr; }
  const char* get_failure() const { return failure_; }
  ByteView get_remaining() const { return input_; }

  // Of the stored value that is being read. It is the newest until that value's decode_from() sets it.
  uint32_t get_format_version() const { return format_version_; }
  void set_format_version(uint32_t version) { format_version_ = version; }

  void fail(const char* cause) {
    if (is_valid()) failure_ = cause;
    input_ = {};
  }

  // Accounts for `count` elements of `element_size` bytes before they are allocated. Returns `count`, or 0 on failure.
  size_t charge_memory(size_t count, size_t element_size) {
    if (count > remaining_memory_ / element_size) {
      fail("the decoded value exceeds the memory limit");
      return 0;
    }
    remaining_memory_ -= count * element_size;
    return count;
  }

  // Returns `count` if the remaining input can hold that many elements, and otherwise fails and returns 0.
  size_t check_count(size_t count, size_t min_element_size = 1) {
    if (count <= input_.size() / min_element_size) return count;
    fail("a count exceeds the input size");
    return 0;
  }

  template <class... Ts>
  void read(Ts&... values) {
    (read_value(values), ...);
  }

  template <class T>
  T read() {
    T value{};
    read_value(value);
    return value;
  }

 private:
  static constexpr size_t node_overhead_bytes = 32;

  void read_bytes(void* output, size_t size) {
    if (size > input_.size()) {
      std::memset(output, 0, size);
      fail("the input ends early");
    } else if (size > 0) {
      std::memcpy(output, input_.data(), size);
      input_ = input_.subspan(size);
    }
  }

  template <class T>
  T read_at_most(T limit, const char* cause) {
    const T value = read<T>();
    if (value <= limit) return value;
    fail(cause);
    return T{};
  }

  // Returns whether the input holds the struct's later fields.
  template <class T>
  bool read_field(T& field) {
    read_value(field);
    if constexpr (std::is_same_v<T, const FormatMarker>) return format_version_ >= field.version;
    return true;
  }

  template <class T>
  void read_value(T& value) {
    using namespace codec_detail;
    if constexpr (is_raw<T>) {
      read_bytes(&value, sizeof value);
    } else if constexpr (std::is_same_v<T, bool>) {
      value = read_at_most<uint8_t>(1, "a boolean is neither 0 nor 1") == 1;
    } else if constexpr (std::is_enum_v<T>) {
      using Raw = std::make_unsigned_t<std::underlying_type_t<T>>;
      value = static_cast<T>(read_at_most(static_cast<Raw>(get_last_value(T{})), "an enum value is unknown"));
    } else if constexpr (requires { value.decode_from(*this); }) {
      value.decode_from(*this);
    } else if constexpr (VariableStruct<T>) {
      value.read_fields(*this, [this](auto&... fields) { read(fields...); });
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([&](auto&... fields) { static_cast<void>((read_field(fields) && ...)); }, value.get_fields());
    } else if constexpr (is_instance<T, std::optional>) {
      value.reset();
      if (read<bool>()) value = read<typename T::value_type>();
    } else if constexpr (is_instance<T, std::shared_ptr>) {
      charge_memory(1, sizeof(typename T::element_type) + node_overhead_bytes);
      auto pointee = std::make_shared<std::remove_const_t<typename T::element_type>>();
      read_value(*pointee);
      value = std::move(pointee);
    } else if constexpr (is_instance<T, std::variant>) {
      read_alternative(value, read_at_most<uint8_t>(std::variant_size_v<T> - 1, "a variant index is unknown"));
    } else if constexpr (Sequence<T>) {
      read_sequence(value);
    } else if constexpr (Sorted<T>) {
      read_sorted(value);
    } else {
      std::apply([&](auto&... elements) { read(elements...); }, value);
    }
  }

  template <size_t Index = 0, class Variant>
  void read_alternative(Variant& value, size_t index) {
    if constexpr (Index < std::variant_size_v<Variant>) {
      if (index == Index) return read_value(value.template emplace<Index>());
      read_alternative<Index + 1>(value, index);
    }
  }

  size_t read_count(size_t min_element_size) { return check_count(read<uint32_t>(), min_element_size); }

  template <class T>
  void read_sequence(T& value) {
    using Element = typename T::value_type;
    value.clear();
    if constexpr (codec_detail::is_raw<Element> && std::ranges::contiguous_range<T>) {
      value.resize(read_count(sizeof(Element)));
      read_bytes(value.data(), value.size() * sizeof(Element));
    } else {
      size_t count = charge_memory(read_count(1), sizeof(Element));
      if constexpr (requires { value.reserve(count); }) value.reserve(count);
      for (; count > 0 && is_valid(); --count) value.push_back(read<Element>());
    }
  }

  template <class T>
  void read_sorted(T& value) {
    value.clear();
    constexpr size_t node_size = sizeof(typename T::value_type) + node_overhead_bytes;
    for (size_t count = charge_memory(read_count(1), node_size); count > 0 && is_valid(); --count) {
      const size_t old_size = value.size();
      auto key = read<typename T::key_type>();
      typename T::iterator position;
      if constexpr (requires { typename T::mapped_type; }) {
        position = value.emplace_hint(value.end(), std::move(key), read<typename T::mapped_type>());
      } else {
        position = value.emplace_hint(value.end(), std::move(key));
      }
      if (value.size() == old_size || std::next(position) != value.end()) fail("keys are not in ascending order");
    }
  }

  ByteView input_;
  size_t remaining_memory_;
  const char* failure_ = nullptr;
  uint32_t format_version_ = UINT32_MAX;
};

template <class... Ts>
Bytes encode(const Ts&... values) {
  Bytes bytes;
  bytes.reserve(256);
  Encoder(bytes).write(values...);
  return bytes;
}

namespace codec_detail {

template <class T>
Result<T> decode_whole(Decoder decoder) {
  T value = decoder.read<T>();
  if (!decoder.get_remaining().empty()) decoder.fail("bytes follow the end of the value");
  if (!decoder.is_valid()) return make_error("malformed encoding: {}", decoder.get_failure());
  return value;
}

}  // namespace codec_detail

// Decodes all of `bytes`, within get_decoding_memory_limit().
template <class T>
[[nodiscard]] Result<T> decode(ByteView bytes) {
  return codec_detail::decode_whole<T>(Decoder(bytes, get_decoding_memory_limit(bytes.size())));
}

// Decodes all of `bytes` with no memory limit. They must be this program's own, or have a verified hash.
template <class T>
[[nodiscard]] Result<T> decode_trusted(ByteView bytes) {
  return codec_detail::decode_whole<T>(Decoder(bytes));
}

}  // namespace tuvalo

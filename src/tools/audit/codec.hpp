// The canonical encoding of docs/protocol.md, for any aggregate, and the same values as text for messages.
// Decoding throws DecodeError on input that is short, too long or has an unknown union index.
#pragma once

#include <fmt/format.h>

#include <array>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "util/codec.hpp"

namespace tuvalo::audit {

template <size_t size>
using ByteArray = std::array<uint8_t, size>;

struct DecodeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class T, template <class...> class Template>
inline constexpr bool is_instance = false;
template <template <class...> class Template, class... Ts>
inline constexpr bool is_instance<Template<Ts...>, Template> = true;
template <class T>
inline constexpr bool is_byte_array = false;
template <size_t size>
inline constexpr bool is_byte_array<ByteArray<size>> = true;

template <class T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T> || is_byte_array<T>;
template <class T>
concept ProtocolType =
    requires(T value, Encoder encoder) { value.encode_to(encoder); } || requires(T value) { value.get_fields(); };
template <class T>
concept List = is_instance<T, std::vector> || std::is_same_v<T, std::string>;

template <Scalar T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <class T>
  requires std::has_unique_object_representations_v<T>
std::string_view view_element_bytes(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

// A type whose fields depend on earlier ones defines `static void visit_fields(auto& self, const auto& visit)`.
template <class T, class Visit>
void visit_fields(T& value, const Visit& visit) {
  const auto visit_each = [&](auto&... fields) { (visit(fields), ...); };
  if constexpr (requires { T::visit_fields(value, visit_each); }) {
    T::visit_fields(value, visit_each);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { visit(field); });
  }
}

// Removes one value from the front of `input`.
template <class T>
void read_value(std::string_view& input, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    read_value(input, byte);
    if (byte > 1) throw DecodeError("a bool is above 1");
    value = byte == 1;
  } else if constexpr (ProtocolType<T>) {
    Decoder decoder({reinterpret_cast<const uint8_t*>(input.data()), input.size()});
    decoder.read(value);
    if (!decoder.is_valid()) throw DecodeError(decoder.get_failure());
    input.remove_prefix(input.size() - decoder.get_remaining().size());
  } else if constexpr (Scalar<T>) {
    if (input.size() < sizeof value) throw DecodeError("the input ends early");
    input.copy(reinterpret_cast<char*>(&value), sizeof value);
    input.remove_prefix(sizeof value);
  } else if constexpr (is_instance<T, std::optional>) {
    bool is_present = false;
    read_value(input, is_present);
    if (is_present) read_value(input, value.emplace());
  } else if constexpr (is_instance<T, std::variant>) {
    uint8_t index = 0;
    read_value(input, index);
    if (index >= std::variant_size_v<T>) throw DecodeError("a union index is unknown");
    [&]<size_t... candidates>(std::index_sequence<candidates...>) {
      ((index == candidates ? read_value(input, value.template emplace<candidates>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (List<T>) {
    uint32_t count = 0;
    read_value(input, count);
    if (count > input.size()) throw DecodeError("a list is longer than its input");
    value.resize(count);
    for (auto& element : value) read_value(input, element);
  } else {
    visit_fields(value, [&](auto& field) { read_value(input, field); });
  }
}

template <class T>
void write_value(std::string& output, const T& value) {
  if constexpr (Scalar<T>) {
    output += view_bytes(value);
  } else if constexpr (ProtocolType<T>) {
    output += to_text(encode(value));
  } else if constexpr (is_instance<T, std::optional>) {
    write_value(output, value.has_value());
    if (value) write_value(output, *value);
  } else if constexpr (is_instance<T, std::variant>) {
    write_value(output, static_cast<uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { write_value(output, alternative); }, value);
  } else if constexpr (List<T>) {
    write_value(output, static_cast<uint32_t>(value.size()));
    for (const auto& element : value) write_value(output, element);
  } else {
    visit_fields(value, [&](const auto& field) { write_value(output, field); });
  }
}

template <class T>
T decode_value(std::string_view input) {
  T value{};
  read_value(input, value);
  if (!input.empty()) throw DecodeError("bytes follow the value");
  return value;
}

template <class... Ts>
std::string encode_values(const Ts&... values) {
  std::string output;
  (write_value(output, values), ...);
  return output;
}

// Fields appear in the order of docs/protocol.md, and a union as `index:value`.
template <class T>
std::string format_value(const T& value) {
  if constexpr (is_byte_array<T>) {
    return fmt::format("{:02x}", fmt::join(value, ""));
  } else if constexpr (Scalar<T>) {
    return std::to_string(static_cast<int64_t>(value));
  } else if constexpr (is_instance<T, std::optional>) {
    return value ? format_value(*value) : "none";
  } else if constexpr (is_instance<T, std::variant>) {
    return std::visit([&](const auto& inner) { return fmt::format("{}:{}", value.index(), format_value(inner)); },
                      value);
  } else {
    const auto fields =
        std::apply([](const auto&... field) { return std::array{format_value(field)...}; }, value.get_fields());
    return fields.size() == 1 ? fields[0] : fmt::format("({})", fmt::join(fields, " "));
  }
}

}  // namespace tuvalo::audit

// The encoding of util/codec.hpp on strings, with exceptions, and values as text for messages.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "util/codec.hpp"

namespace tuvalo::audit {

struct DecodeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class T>
  requires std::has_unique_object_representations_v<T>
std::string_view view_element_bytes(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

// Removes `values` from the front of `input`.
template <class... Ts>
void read_values(std::string_view& input, Ts&... values) {
  Decoder decoder({reinterpret_cast<const uint8_t*>(input.data()), input.size()});
  decoder.read(values...);
  if (!decoder.is_valid()) throw DecodeError(decoder.get_failure());
  input.remove_prefix(input.size() - decoder.get_remaining().size());
}

template <class T>
T decode_value(std::string_view input) {
  T value{};
  read_values(input, value);
  if (!input.empty()) throw DecodeError("bytes follow the value");
  return value;
}

template <class... Ts>
std::string encode_values(const Ts&... values) {
  return std::string(to_text(encode(values...)));
}

// Fields appear in the order of docs/protocol.md, and a union as `index:value`.
template <class T>
std::string format_value(const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return std::to_string(static_cast<int64_t>(value));
  } else if constexpr (requires { value.has_value(); }) {
    return value ? format_value(*value) : "none";
  } else if constexpr (requires { value.index(); }) {
    return std::visit([&](const auto& inner) { return fmt::format("{}:{}", value.index(), format_value(inner)); },
                      value);
  } else if constexpr (requires { value.get_fields(); }) {
    const auto fields =
        std::apply([](const auto&... field) { return std::array{format_value(field)...}; }, value.get_fields());
    return fields.size() == 1 ? fields[0] : fmt::format("({})", fmt::join(fields, " "));
  } else {
    return to_hex(value);
  }
}

}  // namespace tuvalo::audit

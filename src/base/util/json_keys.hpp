// Detects a repeated key in JSON text, of which Boost.JSON silently keeps the last value.
#pragma once

#include <algorithm>
#include <string_view>
#include <utility>

namespace tuvalo {

// `Value` is boost::json::value.
template <class Value>
size_t count_json_keys(const Value& value) {
  size_t key_count = 0;
  if (const auto* object = value.if_object()) {
    for (const auto& field : *object) key_count += 1 + count_json_keys(field.value());
  } else if (const auto* array = value.if_array()) {
    for (const Value& element : *array) key_count += count_json_keys(element);
  }
  return key_count;
}

// `value` was parsed from `text`, in which each colon outside a string therefore follows one key.
template <class Value>
bool has_repeated_json_key(std::string_view text, const Value& value) {
  if (std::cmp_equal(std::ranges::count(text, ':'), count_json_keys(value))) return false;
  size_t key_count = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); index += text[index] == '\\' ? 2 : 1) {
    if (text[index] == '"') is_in_string = !is_in_string;
    if (text[index] == ':' && !is_in_string) ++key_count;
  }
  return key_count != count_json_keys(value);
}

}  // namespace tuvalo

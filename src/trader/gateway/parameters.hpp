// A request's parameters, from its query and its form body. Names and enumerated values match in any letter case.
#pragma once

#include "gateway/api_error.hpp"

namespace tuvalo::gateway {

template <class T>
using Choices = std::initializer_list<std::pair<std::string_view, T>>;

inline bool is_equal_ignoring_case(std::string_view left, std::string_view right) {
  const auto to_lower = [](char character) {
    return character >= 'A' && character <= 'Z' ? character + 32 : character;
  };
  return left.size() == right.size() && (left == right || std::ranges::equal(left, right, {}, to_lower, to_lower));
}

// `text` is the value of the parameter `name`.
template <class T, class IsEqual>
[[nodiscard]] ApiResult<T> parse_choice(std::string_view name, std::string_view text, Choices<T> choices,
                                        IsEqual is_equal) {
  for (const auto& [choice, value] : choices) {
    if (is_equal(text, choice)) return value;
  }
  std::string expected;
  for (const auto& [choice, value] : choices) expected += fmt::format(" {}", choice);
  return make_api_error(ErrorCode::invalid_parameter, "Parameter '{}' must be one of:{}.", name, expected);
}

// A client's message on a WebSocket. A field that is missing, as in a message that is no JSON object, is null or empty.
struct SocketRequest {
  json::value id;
  std::string method;
  json::value parameters;
  std::optional<ApiError> error;  // Set if the message has another field, or repeats a key.
};

SocketRequest parse_socket_request(std::string_view message);

class Parameters {
 public:
  // Fails if a name is repeated.
  [[nodiscard]] static ApiResult<Parameters> create(net::HttpFields fields);
  [[nodiscard]] static ApiResult<Parameters> parse_request(const net::HttpRequest& request);
  // One element of batchOrders, or the parameters of a WebSocket API request.
  [[nodiscard]] static ApiResult<Parameters> parse_object(const json::value& value);

  const net::HttpFields& get_all() const { return fields_; }
  // An empty value counts as absent.
  std::optional<std::string_view> find(std::string_view name) const;
  // The first of `names` that is present.
  std::optional<std::string_view> find_any(std::initializer_list<std::string_view> names) const;

  // Without a `fallback`, the parameter is mandatory.
  [[nodiscard]] ApiResult<std::string_view> get_text(std::string_view name) const;
  [[nodiscard]] ApiResult<uint64_t> get_integer(std::string_view name, uint64_t max = UINT64_MAX,
                                                std::optional<uint64_t> fallback = {}) const;
  [[nodiscard]] ApiResult<json::array> get_array(std::string_view name, size_t max_size) const;
  [[nodiscard]] ApiResult<bool> get_flag(std::string_view name) const;

  template <class T>
  [[nodiscard]] ApiResult<T> get_choice(std::string_view name, Choices<T> choices,
                                        std::optional<T> fallback = {}) const {
    if (fallback && !find(name)) return *fallback;
    return parse_choice(name, TUVALO_TRY(get_text(name)), choices, is_equal_ignoring_case);
  }

 private:
  net::HttpFields fields_;
};

}  // namespace tuvalo::gateway

#include "gateway/parameters.hpp"

#include <boost/json.hpp>
#include <charconv>

#include "util/json_keys.hpp"

namespace tuvalo::gateway {

constexpr size_t max_parameter_count = 64;

SocketRequest parse_socket_request(std::string_view message) {
  json::error_code error;
  json::value value = json::parse(message, error);
  SocketRequest request;
  if (json::object* fields = value.if_object()) {
    if (has_repeated_json_key(message, value))
      request.error = make_api_error(ErrorCode::duplicate_parameter, "An object in the request repeats a key.").value();
    for (const auto& [name, field] : *fields) {
      if (name == "id" || name == "method" || name == "params") continue;
      request.error =
          make_api_error(ErrorCode::unknown_parameter, "Unknown field '{:.64}'. A request has: id, method, params.",
                         net::encode_url_component(name))
              .value();
    }
    request.id = std::move((*fields)["id"]);
    if (const json::string* method = (*fields)["method"].if_string()) request.method = *method;
    request.parameters = std::move((*fields)["params"]);
  }
  return request;
}

ApiResult<Parameters> Parameters::create(net::HttpFields fields) {
  if (fields.size() > max_parameter_count) {
    return make_api_error(ErrorCode::duplicate_parameter, "More than {} parameters were sent.", max_parameter_count);
  }
  for (auto field = fields.begin(); field != fields.end(); ++field) {
    const auto has_same_name = [&](const auto& other) { return is_equal_ignoring_case(other.first, field->first); };
    if (std::any_of(fields.begin(), field, has_same_name)) {
      return make_api_error(ErrorCode::duplicate_parameter, "Parameter '{}' was sent twice.",
                            net::encode_url_component(field->first));
    }
  }
  Parameters parameters;
  parameters.fields_ = std::move(fields);
  return parameters;
}

ApiResult<Parameters> Parameters::parse_request(const net::HttpRequest& request) {
  Result<net::HttpFields> fields = net::parse_query(request.body);
  if (!fields)
    return make_api_error(ErrorCode::malformed_parameter, "The body is not a form: {}.", fields.error().message);
  fields->insert(fields->end(), request.query.begin(), request.query.end());
  return create(std::move(*fields));
}

ApiResult<Parameters> Parameters::parse_object(const json::value& value) {
  if (!value.is_object())
    return make_api_error(ErrorCode::malformed_parameter, "The parameters are not a JSON object.");
  net::HttpFields fields;
  fields.reserve(value.get_object().size());
  for (const auto& [name, field] : value.get_object()) {
    if (field.is_string()) {
      fields.emplace_back(name, field.get_string());
    } else if (field.is_double()) {
      // The shortest text that reads back as this double is what the sender wrote.
      std::array<char, 400> text{};
      fields.emplace_back(
          name, std::string(text.data(),
                            std::to_chars(text.begin(), text.end(), field.get_double(), std::chars_format::fixed).ptr));
    } else if (!field.is_null()) {
      fields.emplace_back(name, json::serialize(field));
    }
  }
  return create(std::move(fields));
}

std::optional<std::string_view> Parameters::find(std::string_view name) const {
  for (const auto& [field_name, value] : fields_) {
    if (!value.empty() && is_equal_ignoring_case(field_name, name)) return value;
  }
  return std::nullopt;
}

std::optional<std::string_view> Parameters::find_any(std::initializer_list<std::string_view> names) const {
  for (const std::string_view name : names) {
    if (const auto value = find(name)) return value;
  }
  return std::nullopt;
}

ApiResult<std::string_view> Parameters::get_text(std::string_view name) const {
  if (const auto value = find(name)) return *value;
  return make_api_error(ErrorCode::missing_parameter, "Mandatory parameter '{}' was not sent.", name);
}

ApiResult<uint64_t> Parameters::get_integer(std::string_view name, uint64_t max,
                                            std::optional<uint64_t> fallback) const {
  if (fallback && !find(name)) return *fallback;
  const std::string_view text = TUVALO_TRY(get_text(name));
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc{} && end == text.end() && value <= max) return value;
  return make_api_error(ErrorCode::invalid_parameter, "Parameter '{}' must be an integer from 0 to {}.", name, max);
}

ApiResult<json::array> Parameters::get_array(std::string_view name, size_t max_size) const {
  json::error_code error;
  const std::string_view text = TUVALO_TRY(get_text(name));
  json::value value = json::parse(text, error);
  if (!error && has_repeated_json_key(text, value))
    return make_api_error(ErrorCode::duplicate_parameter, "An object in parameter '{}' repeats a key.", name);
  if (value.is_array() && !value.get_array().empty() && value.get_array().size() <= max_size) {
    return std::move(value.get_array());
  }
  return make_api_error(ErrorCode::invalid_parameter, "Parameter '{}' must be a JSON array of 1 to {} elements.", name,
                        max_size);
}

ApiResult<bool> Parameters::get_flag(std::string_view name) const {
  return get_choice<bool>(name, {{"true", true}, {"false", false}}, false);
}

}  // namespace tuvalo::gateway

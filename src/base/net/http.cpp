#include "net/http.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>

#include <cctype>

namespace tuvalo::net {

Result<std::string> decode_url_component(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const auto byte = parse_fixed_hex<1>(text.substr(index + 1, 2));
    if (!byte) return make_error("a percent sign in the URL is not followed by two hexadecimal digits");
    decoded += static_cast<char>(byte->front());
    index += 2;
  }
  return decoded;
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_unreserved = std::isalnum(byte) != 0 || std::string_view("-._~").find(character) != std::string::npos;
    encoded += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

Result<HttpFields> parse_query(std::string_view query) {
  HttpFields parameters;
  while (!query.empty()) {
    std::string pair(query.substr(0, query.find('&')));
    query.remove_prefix(std::min(pair.size() + 1, query.size()));
    if (pair.empty()) continue;
    std::ranges::replace(pair, '+', ' ');
    const size_t equals = pair.find('=');
    std::string name = TUVALO_TRY(decode_url_component(pair.substr(0, equals)));
    std::string value = TUVALO_TRY(decode_url_component(equals == std::string::npos ? "" : pair.substr(equals + 1)));
    parameters.emplace_back(std::move(name), std::move(value));
  }
  return parameters;
}

std::optional<std::string_view> find_header(const HttpFields& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (boost::iequals(header_name, name)) return value;
  }
  return std::nullopt;
}

Result<> check_parameter_names(const HttpFields& parameters, const std::vector<std::string>& known_names) {
  for (const auto& [name, value] : parameters) {
    if (std::ranges::count(known_names, name) == 0) {
      return make_error("unknown parameter \"{:.64}\"; this endpoint takes {}", encode_url_component(name),
                        known_names.empty() ? "none" : fmt::format("{}", fmt::join(known_names, ", ")));
    }
    if (std::ranges::count(parameters, name, &HttpFields::value_type::first) > 1)
      return make_error("the parameter {} is repeated", name);
  }
  return {};
}

std::optional<std::string_view> find_parameter(const HttpFields& parameters, std::string_view name) {
  for (const auto& [parameter_name, value] : parameters) {
    if (parameter_name == name) return value;
  }
  return std::nullopt;
}

Result<Url> parse_url(std::string_view text) {
  Url url{.is_https = boost::istarts_with(text, "https://")};
  if (!url.is_https && !boost::istarts_with(text, "http://")) {
    return make_error("URL \"{}\" does not start with http:// or https://", text);
  }
  if (std::ranges::any_of(text, [](unsigned char byte) { return byte <= ' '; })) {
    return make_error("URL {:?} contains a space or a control character", text);
  }
  text = text.substr(0, text.find('#'));
  text.remove_prefix(text.find("//") + 2);
  std::string authority(text.substr(0, text.find_first_of("/?")));
  url.target = text.substr(authority.size());
  if (authority.find(':') == std::string::npos || authority.ends_with(']')) authority += url.is_https ? ":443" : ":80";
  url.address = TUVALO_TRY(parse_address(authority));
  return url;
}

}  // namespace tuvalo::net

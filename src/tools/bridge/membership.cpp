#include "bridge/membership.hpp"

namespace tuvalo::bridge {
namespace {

constexpr const char* file_name = "membership";

}  // namespace

bool has_membership_file(const launch::Path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / file_name, error) || error;
}

Result<Membership> read_membership(const launch::Path& data_directory) {
  const launch::Path path = data_directory / file_name;
  if (!has_membership_file(data_directory)) return Membership();
  const std::string text = TUVALO_TRY(launch::read_text_file(path));
  Result<Membership> membership =
      parse_hex(text).and_then([](const Bytes& bytes) { return decode<Membership>(bytes); });
  if (!membership) return make_error("{} is damaged: {}", path.string(), membership.error().message);
  return membership;
}

Result<> write_membership(const launch::Path& data_directory, const Membership& membership) {
  return launch::replace_text_file(data_directory / file_name, to_hex(encode(membership)));
}

}  // namespace tuvalo::bridge

#include "protocol/supported_version.hpp"

namespace tuvalo::protocol {
namespace {

constexpr FixedBytes<6> greeting_magic{'t', 'u', 'v', 'a', 'l', 'o'};

std::string format_range(const VersionRange& range) {
  return range.min >= range.max ? fmt::format("version {}", range.min)
                                : fmt::format("versions {} to {}", range.min, range.max);
}

}  // namespace

std::string_view get_release() { return TUVALO_VERSION; }

Result<> check_epoch_version(const EpochInfo& epoch) {
  if (epoch.get_version() <= get_supported_version()) return {};
  return make_error(
      "epoch {} runs protocol version {}, but release {} supports up to version {}; install a newer release",
      epoch.epoch, epoch.get_version(), get_release(), get_supported_version());
}

Result<> check_version_range(const VersionRange& remote) {
  const VersionRange local;
  if (std::max(local.min, remote.min) <= std::min(local.max, remote.max)) return {};
  return make_error("the other side speaks protocol {}, and this node speaks {}", format_range(remote),
                    format_range(local));
}

Bytes make_version_greeting() { return encode(greeting_magic, VersionRange()); }

Result<> check_version_greeting(ByteView frame) {
  // A later version may append fields.
  Decoder decoder(frame);
  const bool has_magic = decoder.read<FixedBytes<greeting_magic.size()>>() == greeting_magic;
  const auto range = decoder.read<VersionRange>();
  if (has_magic && decoder.is_valid()) return check_version_range(range);
  return make_error("the other side states no protocol version, and this node speaks {}", format_range({}));
}

}  // namespace tuvalo::protocol

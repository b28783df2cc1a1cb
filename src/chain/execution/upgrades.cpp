#include "execution/upgrades.hpp"

namespace tuvalo::execution {

using namespace protocol;

Upgrades::Upgrades(const Genesis& genesis) {
  approved_version_ = genesis.protocol_version;
  for (size_t index = 0; index < genesis.validators.size(); ++index) {
    reports_.emplace(index, VersionReport{Height(0), approved_version_});
  }
}

void Upgrades::add_report(ValidatorIndex validator, const VersionReport& report, Height height) {
  if (report.height >= height) return;
  VersionReport& latest = reports_.try_emplace(validator, report).first->second;
  if (report.height > latest.height) latest = report;
}

ProtocolVersion Upgrades::get_reported_version(ValidatorIndex validator) const {
  const auto found = reports_.find(validator);
  return found != reports_.end() ? found->second.version : first_approved_version;
}

ProtocolVersion Upgrades::choose_next_version(const Committee& current, std::span<const ValidatorInfo> next,
                                              Height min_report_height) const {
  const auto is_supporter = [&](ValidatorIndex index) {
    const auto found = reports_.find(index);
    return get_reported_version(index) >= approved_version_ &&
           (found != reports_.end() ? found->second.height : Height(0)) >= min_report_height;
  };
  if (has_quorum(current.get_validators(), is_supporter) && has_quorum(next, is_supporter)) return approved_version_;
  return current.get_version();
}

}  // namespace tuvalo::execution

// Chooses the protocol version of the next epoch. A version needs both the operators' vote and reports that a quorum's
// nodes support it, so a vote that comes too early cannot halt the chain.
#pragma once

#include <map>

#include "protocol/records.hpp"

namespace tuvalo::execution {

class Upgrades {
 public:
  // Version 1 cannot vote on a version, so this one needs no vote and no reports.
  static constexpr protocol::ProtocolVersion first_approved_version = 2;

  Upgrades() = default;
  // The version of `genesis` is approved, and counts as reported by its validators, which cannot start without it.
  explicit Upgrades(const protocol::Genesis& genesis);

  void approve_version(protocol::ProtocolVersion version) { approved_version_ = std::max(approved_version_, version); }
  protocol::ProtocolVersion get_approved_version() const { return approved_version_; }

  // Ignores a report that is not newer than the validator's last, or not below `height`.
  void add_report(protocol::ValidatorIndex validator, const protocol::VersionReport& report, protocol::Height height);
  protocol::ProtocolVersion get_reported_version(protocol::ValidatorIndex validator) const;

  // The version of the epoch after that of `current`, if its validators are `next`. Both sets need a supporting quorum:
  // one to finalize the boundary, and one to continue. Reports below `min_report_height` do not count.
  protocol::ProtocolVersion choose_next_version(const protocol::Committee& current,
                                                std::span<const protocol::ValidatorInfo> next,
                                                protocol::Height min_report_height) const;

  TUVALO_FIELDS(approved_version_, reports_)

 private:
  protocol::ProtocolVersion approved_version_ = first_approved_version;
  std::map<protocol::ValidatorIndex, protocol::VersionReport> reports_;
};

}  // namespace tuvalo::execution

// A halt can leave the last certificates with a few validators, although more than a third of stake has executed and
// signed those results. This carries them to the others, which then serve the same state.
#pragma once

#include "client/link.hpp"

namespace tuvalo::client {

class CertificateRelay {
 public:
  // Requires that `certificate` is verified.
  void add_certificate(const protocol::ResultCertificate& certificate);
  // `link`'s validator serves the state of `height`. It gets the later certificates, and is asked for missing ones.
  void exchange_certificates(Link& link, protocol::Height height, Instant now);

 private:
  std::map<protocol::Height, protocol::ResultCertificate> certificates_;
  std::map<protocol::ValidatorIndex, Instant> next_exchange_times_;
};

}  // namespace tuvalo::client

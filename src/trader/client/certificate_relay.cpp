#include "client/certificate_relay.hpp"

namespace tuvalo::client {

constexpr Duration exchange_interval = 400ms;

void CertificateRelay::add_certificate(const protocol::ResultCertificate& certificate) {
  certificates_.try_emplace(certificate.header.height, certificate);
  while (certificates_.begin()->first + protocol::max_message_certificate_count <= certificates_.rbegin()->first)
    certificates_.erase(certificates_.begin());
}

void CertificateRelay::exchange_certificates(Link& link, protocol::Height height, Instant now) {
  Instant& next_time = next_exchange_times_.try_emplace(*link.get_validator(), now).first->second;
  if (now < next_time) return;
  next_time = now + exchange_interval;
  protocol::Certificates later;
  for (auto entry = certificates_.upper_bound(height); entry != certificates_.end(); ++entry)
    later.certificates.push_back(entry->second);
  if (!later.certificates.empty()) link.send(std::move(later));
  if (certificates_.size() < protocol::max_message_certificate_count) {
    link.send(protocol::CertificatesRequest{});
  } else if (height > certificates_.rbegin()->first) {
    link.send(protocol::CertificatesRequest{certificates_.rbegin()->first});
  }
}

}  // namespace tuvalo::client

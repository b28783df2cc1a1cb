#include "ingress/server.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::ingress {

Server::Handled Server::handle(Session& session, const protocol::CertificatesRequest& request) {
  protocol::Certificates reply;
  const auto is_requested = [&](const auto& certificate) { return certificate.header.height > request.after; };
  std::ranges::copy_if(earlier_certificates_, std::back_inserter(reply.certificates), is_requested);
  if (is_requested(*certificate_)) reply.certificates.push_back(*certificate_);
  session.work.take(work_quota, get_now(), read_work * std::ssize(reply.certificates));
  send(session, std::move(reply));
  return {};
}

// They are verified here, within the connection's quota, so that forgeries cost the core loop nothing.
Server::Handled Server::handle(Session& session, const protocol::Certificates& message) {
  if (message.certificates.size() > protocol::max_message_certificate_count) {
    return make_disconnect(DisconnectReason::limit_exceeded,
                           fmt::format("{} certificates in one message, at most {} allowed",
                                       message.certificates.size(), protocol::max_message_certificate_count));
  }
  for (const protocol::ResultCertificate& certificate : message.certificates) {
    const protocol::Epoch epoch = certificate.header.epoch;
    if (certificate.header.height <= get_height() || epoch.value == 0 || epoch > get_epoch()) continue;
    const protocol::EpochInfo& info = epoch_proofs_[epoch.value - 1].info;
    session.work.take(work_quota, get_now(), key_exchange_work * std::ssize(info.validators));
    const Result<> checked = protocol::Committee::create(chain_id_, info).and_then([&](const auto& committee) {
      return protocol::SignatureChecker().check(*committee, certificate.get_statement(), certificate.signatures,
                                                protocol::Threshold::one_honest);
    });
    if (checked) environment_.backend.add_certificate(certificate);
  }
  return {};
}

}  // namespace tuvalo::ingress

#include "statement/chain_reader.hpp"

#include "exchange/exchange.hpp"

namespace tuvalo::statement {

Result<protocol::Genesis> fetch_genesis(api::ApiClient& node,
                                        const std::optional<protocol::ChainId>& expected_chain_id) {
  protocol::Genesis genesis = TUVALO_TRY(node.get_genesis());
  if (expected_chain_id && genesis.compute_chain_id() != *expected_chain_id) {
    return make_error("it serves the chain {}, not {}", to_hex(genesis.compute_chain_id()), to_hex(*expected_chain_id));
  }
  TUVALO_TRY(protocol::validate_genesis(genesis));
  // Names reach terminals and spreadsheets.
  for (const auto& market : genesis.markets) TUVALO_TRY(exchange::validate_market_parameters(market));
  return genesis;
}

Result<> update_markets(api::MarketDirectory& markets, api::ApiClient& node,
                        const protocol::Hashed<protocol::ResultHeader>& tip) {
  for (;;) {
    const std::optional<std::string> body = TUVALO_TRY(
        node.fetch_body(fmt::format("/v1/raw/market-changes?after={}&tip={}", markets.get_height(), tip.height), true));
    if (!body) return {};
    const auto results = TUVALO_TRY(decode<std::vector<api::ProvenPublicResult>>(to_bytes(*body)));
    for (const auto& [proof, public_result] : results) {
      TUVALO_TRY(api::check_proven_height(proof, tip));
      if (proof.header.height <= markets.get_height() ||
          protocol::compute_hash(public_result) != proof.header.public_hash) {
        return make_error("the market changes of height {} are out of order or do not match their hash",
                          proof.header.height);
      }
      markets.apply_result(proof.header.height, public_result);
    }
    if (results.size() < api::max_market_result_count) return {};
  }
}

Result<protocol::CommitteePtr> ChainReader::get_committee(protocol::Epoch epoch) {
  const protocol::Epoch trusted_epoch = committees_.front()->get_epoch();
  if (epoch < trusted_epoch)
    return make_error("it is in epoch {}, but epoch {} is known to exist", epoch, trusted_epoch);
  while (committees_.back()->get_epoch() < epoch) {
    const protocol::Epoch last_epoch = committees_.back()->get_epoch();
    const auto proofs = TUVALO_TRY(node_.get_epoch_proofs(last_epoch + 1, (epoch - last_epoch).value));
    if (proofs.empty()) return make_error("it omitted the proof of epoch {}", last_epoch + 1);
    for (const protocol::EpochProof& proof : proofs) {
      committees_.push_back(TUVALO_TRY(protocol::verify_epoch_proof(*committees_.back(), proof, checker_)));
      proof_heights_[proof.info.epoch] = proof.certificate.header.height;
      proof_times_ms_.push_back(static_cast<int64_t>(proof.certificate.header.time_ms));
    }
  }
  return committees_[(epoch - trusted_epoch).value];
}

protocol::Height ChainReader::get_announcement_height(protocol::Epoch epoch) const {
  const auto found = proof_heights_.find(epoch);
  return found != proof_heights_.end() ? found->second : protocol::Height(0);
}

protocol::Epoch ChainReader::find_last_epoch_announced_before(int64_t time_ms) const {
  return committees_[std::ranges::lower_bound(proof_times_ms_, time_ms) - proof_times_ms_.begin()]->get_epoch();
}

Result<> ChainReader::verify_certificate(const protocol::ResultCertificate& certificate) {
  const protocol::CommitteePtr committee = TUVALO_TRY(get_committee(certificate.header.epoch));
  // The proof of epoch e + 2 is a result of epoch e + 1, so every true result of epoch e lies below it.
  const auto bound = proof_heights_.find(certificate.header.epoch + 2);
  if (bound != proof_heights_.end() && certificate.header.height >= bound->second) {
    return make_error("the result of height {} names epoch {}, which had ended by then", certificate.header.height,
                      certificate.header.epoch);
  }
  const Result<> checked =
      checker_.check(*committee, certificate.get_statement(), certificate.signatures, protocol::Threshold::one_honest);
  if (checked) return {};
  return make_error("the certificate of height {} is invalid: {}", certificate.header.height, checked.error().message);
}

}  // namespace tuvalo::statement

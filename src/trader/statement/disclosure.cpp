#include "statement/disclosure.hpp"

#include "launch/toml_schema.hpp"
#include "statement/chain_reader.hpp"

namespace tuvalo::statement {
namespace {

void bind_disclosure(launch::TomlSchema& schema, Disclosure& disclosure) {
  schema.require_version(1);
  schema.require("chain_id", disclosure.chain_id);
  schema.require("height", disclosure.claim.height);
  schema.require("output_index", disclosure.claim.output_index);
  schema.require("note_key", disclosure.claim.note_key);
  schema.require("message", disclosure.claim.message);
  schema.require("signature", disclosure.signature);
}

// Fetches the whole height, so the node does not learn which output matters.
Result<api::PublishedResult> fetch_certified_result(api::ApiClient& node, const protocol::Genesis& genesis,
                                                    protocol::Height height) {
  std::vector<api::PublishedResult> results = TUVALO_TRY(node.get_results(height, 1));
  if (results.empty()) return make_error("it does not have height {}", height);
  ChainReader chain(node, TUVALO_TRY(protocol::create_genesis_committee(genesis)));
  TUVALO_TRY(chain.verify_certificate(results[0].certificate));
  TUVALO_TRY(api::check_published_result(results[0], api::build_output_tree(results[0].outputs)));
  return std::move(results[0]);
}

template <class T>
Result<T> name_node(const api::ApiClient& node, Result<T> result) {
  if (!result) return make_error("node {}: {}", node.get_url(), result.error().message);
  return result;
}

}  // namespace

Result<Disclosure> create_disclosure(const crypto::TraderKeys& keys, const protocol::ChainId& chain_id,
                                     const Entry& entry, std::string message, api::ApiClient& node) {
  if (entry.note.kind != protocol::NoteKind::fill) {
    return make_error("only a fill can be disclosed, but this entry is a {}", get_name(entry.note.kind));
  }
  if (message.size() > max_disclosure_message_size) {
    return make_error("the message has {} bytes, above the limit of {}", message.size(), max_disclosure_message_size);
  }
  // The epoch's keys need no certificate, because only the true ones lead to the entry's verified address.
  const auto proofs = TUVALO_TRY(name_node(node, node.get_epoch_proofs(entry.epoch, 1)));
  std::optional<crypto::StealthChannel> channel;
  if (!proofs.empty() && proofs[0].info.keys) {
    channel =
        crypto::StealthChannel::derive_for_viewer(chain_id, entry.epoch.value, *proofs[0].info.keys, keys.viewer_key);
  }
  if (!channel || channel->derive_address(entry.note_index) != entry.address) {
    return make_error("node {}: it did not serve the keys of epoch {}", node.get_url(), entry.epoch);
  }
  DisclosureClaim claim{entry.height, entry.output_index, channel->derive_note_key(entry.note_index),
                        std::move(message)};
  const crypto::Signature signature = channel->derive_one_time_key(entry.note_index, keys.spend_key)
                                          .sign(protocol::compute_signing_hash(chain_id, claim));
  return Disclosure{chain_id, std::move(claim), signature};
}

Result<DisclosedTrade> verify_disclosure(const Disclosure& disclosure, api::ApiClient& node) {
  const DisclosureClaim& claim = disclosure.claim;
  const protocol::Genesis genesis = TUVALO_TRY(name_node(node, fetch_genesis(node, disclosure.chain_id)));
  const api::PublishedResult result = TUVALO_TRY(name_node(node, fetch_certified_result(node, genesis, claim.height)));
  if (claim.output_index >= result.outputs.size()) {
    return make_error("the disclosure is invalid: height {} has no output {}", claim.height, claim.output_index);
  }
  const crypto::StealthOutput& output = result.outputs[claim.output_index];
  if (!crypto::verify_signature(output.address, protocol::compute_signing_hash(disclosure.chain_id, claim),
                                disclosure.signature)) {
    return make_error("the disclosure is invalid: the output's owner did not sign it");
  }
  const std::optional<crypto::NoteBytes> plaintext = crypto::open_note(claim.note_key, output);
  const Result<protocol::Note> note = plaintext ? protocol::decode_note(*plaintext, std::nullopt) : make_error("");
  if (!note || note->kind != protocol::NoteKind::fill) {
    return make_error("the disclosure is invalid: its note key does not open a fill");
  }
  const protocol::ResultHeader& header = result.certificate.header;
  api::MarketDirectory markets(genesis);
  TUVALO_TRY(name_node(node, update_markets(markets, node, result.certificate.header)));
  return DisclosedTrade{std::move(markets),
                        {header.epoch, 0, header.height, header.time_ms, claim.output_index, output.address, *note}};
}

std::string format_disclosure(Disclosure disclosure) {
  return launch::format_toml([&](launch::TomlSchema& schema) { bind_disclosure(schema, disclosure); });
}

Result<Disclosure> read_disclosure_file(const storage::Path& path) {
  Disclosure disclosure;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) { bind_disclosure(schema, disclosure); }));
  return disclosure;
}

}  // namespace tuvalo::statement

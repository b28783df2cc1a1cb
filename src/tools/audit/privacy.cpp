#include "audit/privacy.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

using Pattern = std::pair<uint64_t, uint64_t>;
using PatternSet = boost::unordered_flat_set<Pattern>;

constexpr size_t min_output_count = 32;

Pattern read_pattern(const void* bytes) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), bytes, sizeof words);
  return {words[0], words[1]};
}

bool contains_pattern(std::string_view bytes, const PatternSet& patterns) {
  for (size_t offset = 0; offset + sizeof(Pattern) <= bytes.size(); ++offset) {
    if (patterns.contains(read_pattern(bytes.data() + offset))) return true;
  }
  return false;
}

// Account ids, salts, and each price with its size.
void add_secrets(const AccountUpdate& update, PatternSet& secrets) {
  secrets.insert(read_pattern(update.account.data()));
  secrets.insert(read_pattern(update.salt.data()));
  for (const TradingEvent& event : update.events) {
    if (const auto* accepted = std::get_if<OrderAcceptedEvent>(&event))
      secrets.emplace(accepted->order.price.value, accepted->order.size.value);
    if (const auto* fill = std::get_if<FillEvent>(&event)) secrets.emplace(fill->price.value, fill->size.value);
  }
}

void check_settlements(const UpdateRecord& record, const PatternSet& addresses, Findings& findings) {
  const AccountUpdate& update = record.update;
  const auto settlement_count = std::ranges::count_if(
      update.events, [](const TradingEvent& event) { return get_cash_change(event).has_value(); });
  const auto is_published = [&](const Hash& address) { return addresses.contains(read_pattern(address.data())); };
  if (settlement_count != std::ssize(update.stealth_addresses) ||
      !std::ranges::all_of(update.stealth_addresses, is_published)) {
    findings.add_violation(Promise::finality, "a settlement of trader {} has no stealth output in block {}",
                           record.trader, update.height);
  }
}

void check_envelopes(const FullBlock& bodies, const PatternSet& secrets, Findings& findings) {
  std::map<Pattern, Pattern> commitments;  // By session key.
  for (const auto& [batch, verdict] : bodies.batches) {
    const protocol::BatchBody& body = batch->body;
    if (contains_pattern(view_element_bytes(body.envelopes), secrets) ||
        contains_pattern(view_element_bytes(body.orders.entries.entries), secrets) ||
        contains_pattern(view_element_bytes(body.orders.witnesses), secrets)) {
      findings.add_violation(Promise::privacy, "an envelope of block {} shows an account, or a price and a size",
                             bodies.block->height);
    }
    for (const crypto::MaskedEnvelope& envelope : body.envelopes) {
      // The same envelope may be in two batches.
      const Pattern commitment = read_pattern(&envelope[envelope_commitment_offset]);
      if (commitments.try_emplace(read_pattern(&envelope[envelope_key_offset]), commitment).first->second != commitment)
        return findings.add_violation(Promise::privacy, "two orders of block {} show the same session key",
                                      bodies.block->height);
    }
  }
}

}  // namespace

void check_published_data(const CertifiedBlock& block, std::span<const HeightRecords> records, Findings& findings) {
  const std::vector<StealthOutput>& outputs = block.result.outputs;
  const Height height = block.result.get_height();
  PatternSet addresses;
  for (const StealthOutput& output : outputs) addresses.insert(read_pattern(output.address.data()));
  PatternSet secrets;
  for (const HeightRecords& history : records) {
    for (const UpdateRecord& record : history.updates) {
      add_secrets(record.update, secrets);
      check_settlements(record, addresses, findings);
    }
  }
  if (!std::ranges::is_sorted(outputs, {}, &StealthOutput::tag) ||
      (block.result.certificate.header.order_count > 0 && outputs.size() < min_output_count)) {
    findings.add_violation(Promise::privacy, "the outputs of block {} are not padded and sorted by tag", height);
  }
  if (contains_pattern(encode_values(outputs), secrets)) {
    findings.add_violation(Promise::privacy, "an output of block {} shows an account, or a price and a size", height);
  }
  if (block.bodies) check_envelopes(*block.bodies, secrets, findings);
  findings.add_count("outputs", outputs.size());
}

void OutputRegistry::add_outputs(const PublishedResult& result, Findings& findings) {
  for (const StealthOutput& output : result.outputs) {
    if (prefixes_.insert(read_pattern(output.tag.data())).second &&
        prefixes_.insert(read_pattern(output.address.data())).second) {
      continue;
    }
    findings.add_violation(Promise::privacy, "block {} repeats a tag or a stealth address", result.get_height());
  }
}

}  // namespace tuvalo::audit

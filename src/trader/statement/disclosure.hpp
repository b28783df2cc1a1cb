// Selective disclosure: a trader proves one trade to a third party. The disclosure holds that note's key and a
// signature by the trade's one-time address. Neither is related to the account or to any other note.
#pragma once

#include "statement/statement.hpp"

namespace tuvalo::statement {

struct DisclosureClaim {
  static constexpr std::string_view tag = "tuvalo/disclosure";
  protocol::Height height;
  uint32_t output_index = 0;
  crypto::NoteKey note_key{};
  std::string message;  // chosen by the recipient, so that nobody else can present the disclosure as their own
  TUVALO_FIELDS(height, output_index, note_key, message)
};

struct Disclosure {
  protocol::ChainId chain_id{};
  DisclosureClaim claim;
  crypto::Signature signature{};
};

inline constexpr size_t max_disclosure_message_size = 1024;

// `entry` is a fill from the statement of `keys`.
[[nodiscard]] Result<Disclosure> create_disclosure(const crypto::TraderKeys& keys, const protocol::ChainId& chain_id,
                                                   const Entry& entry, std::string message, api::ApiClient& node);

struct DisclosedTrade {
  api::MarketDirectory markets;
  Entry entry;  // its note index and its masked fields are zero
};

// Checks the disclosure against the certified outputs that `node`, a validator or an observer, serves.
[[nodiscard]] Result<DisclosedTrade> verify_disclosure(const Disclosure& disclosure, api::ApiClient& node);

// As TOML.
std::string format_disclosure(Disclosure disclosure);
[[nodiscard]] Result<Disclosure> read_disclosure_file(const storage::Path& path);

}  // namespace tuvalo::statement

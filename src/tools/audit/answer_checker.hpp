// Checks what any other interface, such as the gateway, told a program about its orders. docs/audit.md has the format.
//
// Such an interface may not show an order's id, so the program gives each order its own price and size, and the order
// is found by those in the account updates of the histories.
#pragma once

#include <set>

#include "audit/order_ledger.hpp"

namespace tuvalo::audit {

enum class Claim : uint8_t { unknown, executed, not_executed };

struct Answer {
  std::string stream;  // The answers of one stream are in the order of sending.
  TraderIndex trader = 0;
  MarketId market = 0;
  int64_t price = 0;
  int64_t size = 0;
  Claim claim = Claim::unknown;
};

// Throws std::runtime_error, naming the line, unless the file holds one or more valid answers.
std::vector<Answer> load_answers(const std::filesystem::path& path);

class AnswerChecker {
 public:
  // Throws std::runtime_error if two answers name the same order.
  AnswerChecker(std::span<const Answer> answers, Findings& findings);

  // Takes the blocks in order. Adds the orders of the answers to `orders`, so that they are recomputed too.
  void add_block(std::span<const HeightRecords> records, BlockOrders& orders);
  void finish();

 private:
  void add_accepted_order(size_t answer_index, Height height);

  std::span<const Answer> answers_;
  Findings& findings_;
  std::set<TraderIndex> traders_;
  std::map<std::tuple<TraderIndex, MarketId, int64_t, int64_t>, size_t> answer_indexes_;
  std::vector<Height> executed_heights_;                      // By answer.
  std::map<std::string_view, size_t> last_executed_indexes_;  // By stream.
};

}  // namespace tuvalo::audit

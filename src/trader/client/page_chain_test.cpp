#include "client/page_chain.hpp"

#include "client/scenario_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::Height;
using protocol::ListPage;

// An item without a colon has 0 as its second number.
std::vector<std::pair<uint64_t, uint64_t>> parse_pairs(const std::string& text) {
  std::vector<std::pair<uint64_t, uint64_t>> pairs;
  std::istringstream items(text == "-" ? "" : text);
  for (std::string item; std::getline(items, item, ',');) {
    const size_t colon = item.find(':');
    pairs.emplace_back(std::stoull(item), colon == std::string::npos ? 0 : std::stoull(item.substr(colon + 1)));
  }
  return pairs;
}

ListPage parse_lists(const std::string& orders, const std::string& runs) {
  ListPage page{.used_id_runs = parse_pairs(runs)};
  for (const auto& [id, filled_size] : parse_pairs(orders))
    page.open_orders.push_back({{id}, protocol::Size(static_cast<int64_t>(filled_size))});
  return page;
}

TEST(PageChain, FollowsTheSharedScenarios) {
  PageChain chain;
  run_scenarios("page-chain", [&](const ScenarioStep& step) {
    if (step.event == "start") {
      chain = {};
    } else if (step.event == "lists") {
      EXPECT_EQ(std::exchange(chain, {}).take_lists(), parse_lists(step.fields.at(0), step.fields.at(1)));
    } else {
      ListPage page = parse_lists(step.fields.at(4), step.fields.at(5));
      if (step.fields.at(2) != "-") page.base_update_height = Height(step.get_number(2));
      for (const auto& [id, unused] : parse_pairs(step.fields.at(3))) page.changed_ids.push_back(id);
      const Result<> added = chain.add_page(Height(step.get_number(0)), Height(step.get_number(1)), page);
      EXPECT_EQ(added ? "ok" : "rejected", step.fields.at(6));
    }
  });
}

}  // namespace
}  // namespace tuvalo::client

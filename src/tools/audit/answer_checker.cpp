#include "audit/answer_checker.hpp"

#include <algorithm>
#include <boost/json.hpp>

namespace tuvalo::audit {
namespace {

constexpr std::array<std::string_view, 3> claim_names{"unknown", "executed", "not_executed"};

Answer parse_answer(const std::string& line) {
  const boost::json::object object = boost::json::parse(line).as_object();
  const auto get_field = [&](std::string_view name) -> const boost::json::value& {
    if (!object.contains(name)) throw std::runtime_error(fmt::format("the field {} is missing", name));
    return object.at(name);
  };
  const auto* claim = std::ranges::find(claim_names, std::string_view(get_field("answer").as_string()));
  if (claim == claim_names.end())
    throw std::runtime_error(fmt::format("answer must be one of {}", fmt::join(claim_names, ", ")));
  return {std::string(get_field("stream").as_string()), get_field("trader").to_number<TraderIndex>(),
          get_field("market").to_number<MarketId>(),    get_field("price").to_number<int64_t>(),
          get_field("size").to_number<int64_t>(),       static_cast<Claim>(claim - claim_names.begin())};
}

std::string describe_order(const Answer& answer) {
  return fmt::format("the order of {} for {} lots at {}", answer.stream, answer.size, answer.price);
}

}  // namespace

std::vector<Answer> load_answers(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw std::runtime_error(fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  std::vector<Answer> answers;
  try {
    for (std::string line; std::getline(file, line);) answers.push_back(parse_answer(line));
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: line {}: {}", path.string(), answers.size() + 1, error.what()));
  }
  if (answers.empty()) throw std::runtime_error(fmt::format("{} holds no answer", path.string()));
  return answers;
}

AnswerChecker::AnswerChecker(std::span<const Answer> answers, Findings& findings)
    : answers_(answers), findings_(findings), executed_heights_(answers.size()) {
  for (size_t index = 0; index < answers.size(); ++index) {
    const Answer& answer = answers[index];
    traders_.insert(answer.trader);
    if (!answer_indexes_.try_emplace({answer.trader, answer.market, answer.price, answer.size}, index).second)
      throw std::runtime_error(fmt::format("two answers name {}", describe_order(answer)));
  }
}

void AnswerChecker::add_accepted_order(size_t answer_index, Height height) {
  const Answer& answer = answers_[answer_index];
  if (const Height previous_height = std::exchange(executed_heights_[answer_index], height); previous_height != 0)
    findings_.add_violation(Promise::determinism, "{} executed at heights {} and {}", describe_order(answer),
                            previous_height, height);
  if (answer.claim == Claim::not_executed)
    findings_.add_violation(Promise::no_silence, "{} was reported as not executed, but executed at height {}",
                            describe_order(answer), height);
  size_t& last_index = last_executed_indexes_[answer.stream];
  if (answer_index < last_index)
    findings_.add_violation(Promise::determinism, "{} executed at height {}, after a later one of its stream",
                            describe_order(answer), height);
  last_index = std::max(last_index, answer_index);
}

void AnswerChecker::add_block(std::span<const HeightRecords> records, BlockOrders& orders) {
  for (const HeightRecords& history : records) {
    for (const auto& [trader, update] : history.updates) {
      if (!traders_.contains(trader)) continue;
      for (const OrderOutcome& outcome : update.outcomes) {
        const auto next = std::ranges::lower_bound(orders.executed, outcome.position, {}, &ExecutedOrder::position);
        if (next != orders.executed.end() && next->id == outcome.order_id) continue;
        ExecutedOrder order{outcome.position, trader,          outcome.order_id,       UINT64_MAX,
                            std::nullopt,     outcome.refusal, history.run.last_height};
        if (!outcome.refusal) {
          if (outcome.first_event_index >= update.events.size()) continue;
          const auto* accepted = std::get_if<OrderAcceptedEvent>(&update.events[outcome.first_event_index]);
          if (accepted == nullptr) continue;
          const auto entry = answer_indexes_.find(
              {trader, accepted->order.market, accepted->order.price.value, accepted->order.size.value});
          if (entry == answer_indexes_.end()) continue;
          add_accepted_order(entry->second, update.height.value);
          order.action = accepted->order;
        }
        orders.executed.insert(next, order);
        ++orders.known_envelope_count;
      }
    }
  }
}

void AnswerChecker::finish() {
  for (size_t index = 0; index < answers_.size(); ++index) {
    const Answer& answer = answers_[index];
    findings_.add_count(fmt::format("answers_{}", claim_names.at(static_cast<size_t>(answer.claim))), 1);
    if (answer.claim == Claim::executed && executed_heights_[index] == 0)
      findings_.add_violation(Promise::finality, "{} was reported as executed, but no history holds its outcome",
                              describe_order(answer));
  }
}

}  // namespace tuvalo::audit

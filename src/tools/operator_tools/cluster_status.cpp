#include "operator_tools/cluster_status.hpp"

#include <boost/json.hpp>
#include <future>

#include "api/api_client.hpp"
#include "api/block_age.hpp"
#include "protocol/limits.hpp"
#include "util/text_table.hpp"

namespace tuvalo::operator_tools {
namespace {

namespace json = boost::json;

constexpr uint64_t abandonment_epoch_count = 4;

// `read_reply` throws if a field is missing or has another type.
template <class T>
Result<T> fetch_json(const std::string& url, const std::string& target, Duration timeout,
                     T (*read_reply)(const json::value&)) {
  const std::optional<std::string> body = TUVALO_TRY(api::ApiClient(url, timeout).fetch_body(target));
  try {
    return read_reply(json::parse(*body));
  } catch (const std::exception&) {
    return make_error("the reply to {} is not a Tuvalo node's", target);
  }
}

template <class T>
T read_field(const json::value& object, std::string_view name) {
  return json::value_to<T>(object.at(name));
}

// Calls `visit` with the JSON name and the member of each field that has a default.
void visit_optional_fields(auto& status, const auto& visit) {
  visit("release", status.release);
  visit("protocol_version", status.protocol_version);
  visit("supported_protocol_version", status.supported_protocol_version);
  visit("first_height", status.first_height);
  visit("history_start_height", status.history_start_height);
  visit("missing_history_blocks", status.missing_history_blocks);
  visit("is_backfilling", status.is_backfilling);
  visit("clock_offset_ms", status.clock_offset_ms);
  visit("is_clock_synchronized", status.is_clock_synchronized);
  visit("is_quorum_reachable", status.is_quorum_reachable);
  visit("is_deposit_queue_lost", status.is_deposit_queue_lost);
}

NodeStatus read_node_status(const json::value& reply) {
  NodeStatus status{read_field<std::string>(reply, "state"), read_field<uint64_t>(reply, "finalized_height"),
                    read_field<uint64_t>(reply, "age_ms"), read_field<uint64_t>(reply, "epoch"),
                    read_field<bool>(reply, "is_voting")};
  visit_optional_fields(status, [&]<class T>(std::string_view name, T& field) {
    if (reply.as_object().contains(name)) field = read_field<T>(reply, name);
  });
  if (reply.as_object().contains("validator_index"))
    status.validator_index = read_field<std::optional<uint64_t>>(reply, "validator_index");
  return status;
}

ClusterStatus read_chain(const json::value& reply) {
  ClusterStatus cluster{read_field<std::string>(reply, "name"), read_field<std::string>(reply, "chain_id")};
  for (const json::value& entry : reply.at("validators").as_array()) {
    cluster.validators.push_back({read_field<uint64_t>(entry, "index"), read_field<std::string>(entry, "name"),
                                  read_field<uint64_t>(entry, "stake"),
                                  read_field<std::string>(entry, "http_address")});
  }
  return cluster;
}

std::vector<ValidatorProbe> read_jailed_validators(const json::value& reply) {
  const json::value& parameters = reply.at("parameters");
  const uint64_t max_absent_blocks = read_field<uint64_t>(parameters, "jail_after_blocks") +
                                     abandonment_epoch_count * read_field<uint64_t>(parameters, "epoch_blocks");
  std::vector<ValidatorProbe> validators;
  for (const json::value& entry : reply.at("operators").as_array()) {
    if (entry.at("status") != "jailed" || validators.size() == protocol::max_validator_count) continue;
    validators.push_back({.index = read_field<uint64_t>(entry, "index"),
                          .name = read_field<std::string>(entry, "name"),
                          .http_address = read_field<std::string>(entry.at("addresses"), "http"),
                          .is_jailed = true,
                          .is_abandoned = read_field<uint64_t>(entry, "last_seen_height") + max_absent_blocks <
                                          read_field<uint64_t>(reply, "height")});
  }
  return validators;
}

Result<NodeStatus> fetch_node_status(const std::string& url, Duration timeout) {
  return fetch_json(url, "/v1/status", timeout, read_node_status);
}

// A member chooses its own `http_address`, which may reach another member's node.
Result<NodeStatus> fetch_validator_status(const ValidatorProbe& validator, Duration timeout) {
  NodeStatus status = TUVALO_TRY(fetch_node_status("http://" + validator.http_address, timeout));
  if (status.validator_index.value_or(validator.index) == validator.index) return status;
  return make_error("validator {} answers at {}, expected validator {}", *status.validator_index,
                    validator.http_address, validator.index);
}

void probe_validators(std::span<ValidatorProbe> validators, Duration timeout) {
  std::vector<std::future<Result<NodeStatus>>> replies;
  for (const ValidatorProbe& validator : validators) {
    replies.push_back(std::async(std::launch::async, fetch_validator_status, validator, timeout));
  }
  for (size_t index = 0; index < replies.size(); ++index) validators[index].status = replies[index].get();
}

// Probes the validators that the node at `url` lists.
Result<ClusterStatus> probe_members(const std::string& url, Duration timeout) {
  Result<ClusterStatus> cluster = fetch_json(url, "/v1/chain", timeout, read_chain);
  if (!cluster) return make_error("cannot read the validator set from {}: {}", url, cluster.error().message);
  if (cluster->validators.empty() || cluster->validators.size() > protocol::max_validator_count) {
    return make_error("{} lists {} validators, expected 1 to {}", url, cluster->validators.size(),
                      protocol::max_validator_count);
  }
  cluster->entry_status = TUVALO_TRY(fetch_node_status(url, timeout));
  probe_validators(cluster->validators, timeout);
  return cluster;
}

// The validator set omits them, and observers do not know them, so it asks the validators, the newest state first.
Result<> add_jailed_validators(ClusterStatus& cluster, Duration timeout) {
  std::vector<ValidatorProbe> servers = cluster.validators;
  std::erase_if(servers, [](const ValidatorProbe& server) { return !server.status; });
  std::ranges::sort(servers, std::greater(),
                    [](const ValidatorProbe& server) { return server.status->finalized_height; });
  for (const ValidatorProbe& server : servers) {
    const auto jailed = fetch_json("http://" + server.http_address, "/v1/staking", timeout, read_jailed_validators);
    if (!jailed) continue;
    const size_t member_count = cluster.validators.size();
    for (const ValidatorProbe& validator : *jailed) {
      const auto member = std::ranges::find(cluster.validators, validator.index, &ValidatorProbe::index);
      (member != cluster.validators.end() ? *member : cluster.validators.emplace_back(validator)).is_jailed = true;
    }
    probe_validators(std::span(cluster.validators).subspan(member_count), timeout);
    return {};
  }
  if (cluster.get_health() != ClusterHealth::healthy) return {};
  return make_error("no validator answers /v1/staking, so it is unknown whether one is jailed");
}

// The share of all stake that the validators for which `is_counted` holds have, from 0 to 1.
template <class Predicate>
double compute_stake_share(const ClusterStatus& cluster, Predicate is_counted) {
  double counted_stake = 0;
  double total_stake = 0;
  for (const ValidatorProbe& validator : cluster.validators) {
    total_stake += static_cast<double>(validator.stake);
    if (std::invoke(is_counted, validator)) counted_stake += static_cast<double>(validator.stake);
  }
  return counted_stake / std::max(total_stake, 1.0);
}

std::string format_age(uint64_t age_ms) {
  if (age_ms >= api::unknown_age_ms) return "an unknown time";
  return age_ms < 10'000 ? fmt::format("{} ms", age_ms) : fmt::format("{} s", age_ms / 1000);
}

std::string format_history(const NodeStatus& status) {
  return status.history_start_height == 0 ? "-" : fmt::format("from {}", status.history_start_height);
}

TableRow make_row(const ClusterStatus& cluster, const ValidatorProbe& validator) {
  const double share = compute_stake_share(cluster, [&](const auto& other) { return &other == &validator; });
  TableRow row{fmt::to_string(validator.index), validator.name, validator.http_address,
               fmt::format("{:.1f}%", 100 * share)};
  if (const Result<NodeStatus>& status = validator.status) {
    row.insert(row.end(), {status->state, status->is_voting ? "yes" : "no", fmt::to_string(status->finalized_height),
                           format_age(status->age_ms), status->release,
                           fmt::to_string(status->supported_protocol_version), format_history(*status)});
  } else {
    row.insert(row.end(), {"unreachable", "-", "-", "-", "-", "-", "-"});
  }
  if (const auto problems = validator.list_problems(); !problems.empty())
    row.push_back(fmt::format("{}", fmt::join(problems, "; ")));
  return row;
}

json::object describe_validator(const ValidatorProbe& validator) {
  json::object object{{"index", validator.index},
                      {"name", validator.name},
                      {"stake", validator.stake},
                      {"http_address", validator.http_address},
                      {"problems", json::value_from(validator.list_problems())}};
  if (const Result<NodeStatus>& status = validator.status) {
    object.insert({{"state", status->state},
                   {"is_voting", status->is_voting},
                   {"finalized_height", status->finalized_height},
                   {"age_ms", status->age_ms}});
    visit_optional_fields(*status, [&](std::string_view name, const auto& field) { object[name] = field; });
  } else {
    object.insert({{"state", "unreachable"}, {"error", status.error().message}});
  }
  return object;
}

}  // namespace

std::vector<std::string> NodeStatus::list_problems() const {
  std::vector<std::string> problems;
  if (!is_quorum_reachable) problems.emplace_back("cannot reach a quorum");
  if (!is_clock_synchronized) problems.push_back(fmt::format("clock offset {:+} ms", clock_offset_ms));
  if (missing_history_blocks > 0) problems.push_back(fmt::format("lacks {} blocks of history", missing_history_blocks));
  if (is_deposit_queue_lost) problems.emplace_back("lost its deposit queue");
  if (is_backfilling) problems.emplace_back("fetching history");
  return problems;
}

std::vector<std::string> ValidatorProbe::list_problems() const {
  std::vector<std::string> problems = status ? status->list_problems() : std::vector{status.error().message};
  if (is_jailed) problems.insert(problems.begin(), "jailed until `tuvalo stake unjail`");
  return problems;
}

void ClusterStatus::discount_pruned_history() {
  uint64_t first_unpruned_height = 1;
  for (const ValidatorProbe& probe : validators) {
    if (probe.status) first_unpruned_height = std::max(first_unpruned_height, probe.status->first_height);
  }
  for (ValidatorProbe& probe : validators) {
    if (!probe.status || probe.status->is_backfilling) continue;
    NodeStatus& status = *probe.status;
    if (status.history_start_height <= first_unpruned_height &&
        status.first_height + status.missing_history_blocks == status.history_start_height)
      status.missing_history_blocks = 0;
  }
}

ClusterHealth ClusterStatus::get_health() const {
  if (std::ranges::all_of(validators,
                          [](const ValidatorProbe& probe) { return probe.is_healthy() || probe.is_abandoned; }))
    return ClusterHealth::healthy;
  const auto is_live = [](const ValidatorProbe& probe) { return probe.status && probe.status->state == "live"; };
  const bool has_recent_block = entry_status.state == "live" || std::ranges::any_of(validators, is_live);
  return has_recent_block ? ClusterHealth::degraded : ClusterHealth::halted;
}

const NodeStatus& ClusterStatus::get_newest_status() const {
  const NodeStatus* newest = &entry_status;
  for (const ValidatorProbe& validator : validators) {
    if (validator.status && validator.status->finalized_height >= newest->finalized_height) newest = &*validator.status;
  }
  return *newest;
}

Result<ClusterStatus> fetch_cluster_status(const std::string& url, Duration timeout) {
  ClusterStatus cluster = TUVALO_TRY(probe_members(url, timeout));
  const NodeStatus entry = cluster.entry_status;
  const auto get_epoch = [](const ValidatorProbe& probe) { return probe.status ? probe.status->epoch : 0; };
  const ValidatorProbe newest = std::ranges::max(cluster.validators, {}, get_epoch);
  // A node that has stopped following the chain lists the validators of an old epoch.
  if (entry.state != "live" && get_epoch(newest) > entry.epoch) {
    cluster = TUVALO_TRY(probe_members("http://" + newest.http_address, timeout));
    cluster.entry_status = entry;
  }
  TUVALO_TRY(add_jailed_validators(cluster, timeout));
  cluster.discount_pruned_history();
  return cluster;
}

std::string format_status_table(const ClusterStatus& cluster) {
  const NodeStatus& newest = cluster.get_newest_status();
  const NodeStatus& entry = cluster.entry_status;
  const std::string summary = format_table(
      "<<", {{"chain", fmt::format("{} ({})", cluster.chain_name, cluster.chain_id)},
             {"health", std::string(get_name(cluster.get_health()))},
             {"height",
              fmt::format("{} in epoch {}, {} old", newest.finalized_height, newest.epoch, format_age(newest.age_ms))},
             {"protocol", fmt::format("version {}", newest.protocol_version)},
             {"queried node", fmt::format("release {}, protocol up to {}, history {}", entry.release,
                                          entry.supported_protocol_version, format_history(entry))},
             {"voting",
              fmt::format("{} of {} validators, {:.1f}% of stake; a quorum is more than 66.7%",
                          std::ranges::count_if(cluster.validators, &ValidatorProbe::is_voting),
                          cluster.validators.size(), 100 * compute_stake_share(cluster, &ValidatorProbe::is_voting))}});
  std::vector<TableRow> rows{
      {"INDEX", "NAME", "ADDRESS", "STAKE", "STATE", "VOTING", "HEIGHT", "AGE", "RELEASE", "PROTOCOL", "HISTORY"}};
  for (const ValidatorProbe& validator : cluster.validators) rows.push_back(make_row(cluster, validator));
  return summary + "\n" + format_table("><<><<>><><<", rows);
}

std::string format_status_json(const ClusterStatus& cluster) {
  const NodeStatus& newest = cluster.get_newest_status();
  json::array validators;
  for (const ValidatorProbe& validator : cluster.validators) validators.emplace_back(describe_validator(validator));
  const json::object object{{"name", cluster.chain_name},
                            {"chain_id", cluster.chain_id},
                            {"health", get_name(cluster.get_health())},
                            {"finalized_height", newest.finalized_height},
                            {"age_ms", newest.age_ms},
                            {"epoch", newest.epoch},
                            {"protocol_version", newest.protocol_version},
                            {"voting_stake_share", compute_stake_share(cluster, &ValidatorProbe::is_voting)},
                            {"validators", std::move(validators)}};
  return json::serialize(object) + "\n";
}

}  // namespace tuvalo::operator_tools

// The audit passes a real run, and fails when a violation is planted in the run's history or in a node's replies.
#include <gmock/gmock.h>

#include "audit/audit.hpp"
#include "audit/privacy.hpp"
#include "devnet/funding.hpp"
#include "harness/cluster.hpp"
#include "load/check.hpp"

namespace tuvalo::audit {
namespace {

using testing::Contains;
using testing::ContainsRegex;

constexpr size_t audited_node_count = 2;  // of four validators

// A history, and what may be changed in the nodes' replies.
struct Evidence {
  HeightRecords records;
  std::vector<ReadRecord> reads;
  std::function<void(PublishedResult&)> edit_result = [](PublishedResult&) {};  // On the first node only.
  std::optional<std::string> status;                                            // On the first node only.
  Height last_served_height = UINT64_MAX;
  Height missing_height = 0;  // On the first node only.
  size_t down_node_count = 0;
  bool has_bodies = true;
  Height last_body_height = UINT64_MAX;
  std::array<Height, 2> first_body_heights{};
  std::function<void(FullBlock&)> edit_bodies = [](FullBlock&) {};

  OrderRecord& get_saved_order() {
    return *std::ranges::find(records.orders, Resolution::finalized, &OrderRecord::resolution);
  }

  template <class Predicate>
  AccountUpdate& find_update(const Predicate& predicate) {
    const auto found = std::ranges::find_if(records.updates, predicate, &UpdateRecord::update);
    if (found == records.updates.end()) throw std::runtime_error("the run has no such update");
    return found->update;
  }
  AccountUpdate& get_order_update() {
    return find_update([](const AccountUpdate& update) { return !update.outcomes.empty(); });
  }

  FillEvent& get_fill(FillType type) {
    for (UpdateRecord& record : records.updates) {
      for (TradingEvent& event : record.update.events) {
        if (auto* fill = std::get_if<FillEvent>(&event); fill != nullptr && fill->type == type) return *fill;
      }
    }
    throw std::runtime_error("the run has no such fill");
  }
};

class RecordedRun {
 public:
  RecordedRun() : cluster_({"--observers", "0", "--traders", "300", "--epoch-blocks", "50"}) {
    for (size_t index = 0; index < 2 * audited_node_count; ++index)
      setup_height_ = std::max<Height>(setup_height_, cluster_.get_height(index));
    cluster_.finish_load(
        *cluster_.start_load({"--profile", "cascade", "--rate", "500", "--duration", "10", "--cancel-all-rate", "3",
                              "--dead-man-rate", "3", "--deposit-rate", "3", "--withdrawal-rate", "5"}));
    records_ = HistoryFile(cluster_.get_path("history")).read_records(summary_frame_height);
    for (size_t index = 0; index < 2 * audited_node_count; ++index)
      fetchers_.push_back(load::make_http_fetcher(cluster_.get_url(index), harness::default_timeout));
    // A result is stored a moment after it is readable.
    EXPECT_TRUE(harness::wait_until(harness::default_timeout,
                                    [&] { return (read_ = read_node_tip(get_node()).value()).header.has_value(); }));
  }

  Node get_node() const { return {"node-0", fetchers_[0]}; }
  const HeightRecords& get_records() const { return records_; }
  Height get_setup_height() const { return setup_height_; }

  std::vector<std::string> run_audit(const std::function<void(Evidence&)>& plant) const {
    Findings findings;
    run_audit(plant, findings);
    return findings.get_violation_count() > 0 ? findings.get_messages() : std::vector<std::string>();
  }

  void run_audit(const std::function<void(Evidence&)>& plant, Findings& findings) const {
    Evidence evidence{records_, {read_}};
    plant(evidence);
    const devnet::RegistrationRecord registrations =
        devnet::read_registration_record(cluster_.get_devnet()).value().value_or(devnet::RegistrationRecord());
    AuditOptions options{.history_paths = {write_history(evidence.records)},
                         .reads = evidence.reads,
                         .accounts = {300, cluster_.get_devnet().header.initial_balance.value, registrations.traders},
                         .catch_up_timeout = std::chrono::seconds(0),
                         .is_strict = true};
    options.accounts.registration_retry_count = registrations.retry_count;
    for (size_t index = 0; index < audited_node_count; ++index) {
      options.nodes.push_back({fmt::format("node-{}", index), [&, index](const std::string& target) {
                                 return fetch_edited(evidence, index, target);
                               }});
    }
    std::ostringstream progress;
    audit::run_audit(options, findings, progress);
  }

 private:
  std::optional<std::string> fetch_edited(const Evidence& evidence, size_t index, const std::string& target) const {
    if (index < evidence.down_node_count) throw NodeError("the connection was refused");
    if (index == 0 && target == "/v1/status" && evidence.status) return evidence.status;
    if (target.starts_with("/v1/raw/blocks") && !evidence.has_bodies) return std::nullopt;
    if (target.starts_with("/v1/raw/witnesses")) return fetch_witnesses(index, target);
    auto body = fetchers_[index](target);
    if (body && target.starts_with("/v1/raw/blocks")) {
      auto blocks = decode_value<std::vector<FullBlock>>(*body);
      std::erase_if(blocks, [&](const auto& full) {
        const Height height = full.block->height.value;
        return height < evidence.first_body_heights.at(index) || height > evidence.last_body_height;
      });
      std::ranges::for_each(blocks, evidence.edit_bodies);
      return encode_values(blocks);
    }
    if (!body || !target.starts_with("/v1/raw/results")) return body;
    auto results = decode_value<std::vector<PublishedResult>>(*body);
    std::erase_if(results, [&](const auto& result) { return result.get_height() > evidence.last_served_height; });
    if (index > 0) return encode_values(results);
    const auto is_missing = [&](const auto& result) { return result.get_height() == evidence.missing_height; };
    results.erase(std::ranges::find_if(results, is_missing), results.end());
    std::ranges::for_each(results, evidence.edit_result);
    return encode_values(results);
  }

  // A validator holds only some witnesses, and the audit cannot check a block without all of them. So each audited node
  // also serves those of one other validator.
  std::string fetch_witnesses(size_t index, const std::string& target) const {
    using WitnessLists = std::vector<std::vector<crypto::SealedWitness>>;
    WitnessLists lists;
    for (const size_t holder : {index, index + audited_node_count}) {
      if (const auto body = fetchers_[holder](target))
        std::ranges::move(decode_value<WitnessLists>(*body), std::back_inserter(lists));
    }
    return encode_values(lists);
  }

  std::filesystem::path write_history(const HeightRecords& records) const {
    std::string frame;
    const auto append_records = [&](const auto& list) {
      for (const auto& record : list) frame += encode_values(HistoryRecord(record));
    };
    std::apply(
        [&](const auto&... lists) { (append_records(lists), ...); },
        std::tie(records.orders, records.updates, records.results, records.deposits, records.stalls, records.promises));
    std::ofstream file(cluster_.get_path("planted"), std::ios::binary);
    file << history_magic;
    for (const auto& [height, bytes] :
         {std::pair(Height{0}, frame), std::pair(summary_frame_height, encode_values(records.run))}) {
      file << encode_values(
                  FrameHeader{height, static_cast<uint32_t>(bytes.size()), compute_frame_checksum(height, bytes)})
           << bytes;
    }
    return cluster_.get_path("planted");
  }

  harness::Cluster cluster_;
  Height setup_height_ = 0;  // The registrations end here, and the load starts later.
  HeightRecords records_;
  ReadRecord read_;
  std::vector<FetchFunction> fetchers_;
};

void expect_violation(const RecordedRun& run, const std::string& pattern, const std::function<void(Evidence&)>& plant) {
  EXPECT_THAT(run.run_audit(plant), Contains(ContainsRegex(pattern)));
}

void expect_finality_violations(const RecordedRun& run) {
  expect_violation(run, "P1 .*fork: node-0", [](Evidence& evidence) {
    evidence.edit_result = [](PublishedResult& result) {
      ++result.block.proposer;
      result.certificate.header.block_hash = recompute_hash(result.block);
    };
  });
  expect_violation(run, "P1 .*without a valid certificate", [](Evidence& evidence) {
    evidence.edit_result = [](PublishedResult& result) { result.certificate.signatures.resize(1); };
  });
  expect_violation(run, "P1 .*no node that answers holds",
                   [](Evidence& evidence) { evidence.last_served_height = evidence.records.run.last_height - 1; });
  expect_violation(run, "P1 .*have replaced",
                   [](Evidence& evidence) { evidence.records.results.back().block_hash[0] ^= 1; });
  expect_violation(run, "P1 .*did not execute there", [](Evidence& evidence) {
    OrderRecord order = evidence.get_saved_order();
    order.id[0] ^= 1;
    evidence.records.orders.push_back(order);
  });
  expect_violation(run, "P1 .*no block holds it", [](Evidence& evidence) {
    Hash& id = evidence.get_order_update().outcomes[0].order_id;
    std::ranges::find(evidence.records.orders, id, &OrderRecord::id)->id[0] ^= 1;
    id[0] ^= 1;
  });
  expect_violation(run, "P1 .*not those of block",
                   [](Evidence& evidence) { evidence.edit_bodies = [](FullBlock& block) { block.batches.clear(); }; });
  expect_violation(run, "P1 .*no stealth output", [](Evidence& evidence) {
    evidence.find_update([](const auto& update) { return !update.stealth_addresses.empty(); })
        .stealth_addresses[0] = {};
  });
}

// Repeats an outcome in its trader's next update, within the order's expiry.
void expect_double_execution_across_blocks(const RecordedRun& run) {
  const std::vector<UpdateRecord>& updates = run.get_records().updates;
  for (const OrderRecord& order : run.get_records().orders) {
    if (order.resolution != Resolution::finalized) continue;
    const auto next = std::ranges::find_if(updates, [&](const UpdateRecord& record) {
      return record.trader == order.trader && record.update.previous_height.value == order.saved_height &&
             record.update.height.value <= order.expiry_height;
    });
    if (next == updates.end()) continue;
    const std::string pattern =
        fmt::format("P2 .*executed twice, at heights {} and {}$", order.saved_height, next->update.height);
    return expect_violation(run, pattern, [&](Evidence& evidence) {
      evidence.records.updates[next - updates.begin()].update.outcomes.push_back({.order_id = order.id});
    });
  }
  FAIL() << "no trader of the run has two updates within an order's expiry";
}

void expect_determinism_violations(const RecordedRun& run) {
  expect_violation(run, "P2 .*node-0 has another result", [](Evidence& evidence) {
    evidence.edit_result = [](PublishedResult& result) { result.certificate.header.update_root[0] ^= 1; };
  });
  expect_violation(run, "P2 violated.*expected the balance",
                   [](Evidence& evidence) { ++evidence.get_order_update().balance; });
  expect_violation(run, "P2 violated.*its events add up to", [](Evidence& evidence) {
    for (UpdateRecord& record : evidence.records.updates)
      record.update.balance.value += static_cast<int64_t>(record.update.height.value);
  });
  expect_violation(run, "P2 violated.*expected withdrawal", [](Evidence& evidence) {
    evidence.find_update([](const auto& update) { return !update.withdrawals.empty(); })
        .withdrawals[0]
        .destination[31] ^= 1;
  });
  expect_violation(run, "P2 violated.*expected first_fill_number", [](Evidence& evidence) {
    ++evidence.find_update([](const auto& update) { return update.first_fill_number != 0; }).first_fill_number;
  });
  expect_violation(run, "P2 violated.*expected outcome",
                   [](Evidence& evidence) { ++evidence.get_order_update().outcomes[0].event_count; });
  expect_violation(run, "P2 violated.*executed twice", [](Evidence& evidence) {
    std::vector<OrderOutcome>& outcomes = evidence.get_order_update().outcomes;
    outcomes.push_back(outcomes.front());
  });
  expect_violation(run, "P2 violated.*outside its expiry window", [](Evidence& evidence) {
    evidence.get_saved_order().expiry_height = evidence.get_saved_order().saved_height - 1;
  });
  expect_violation(run, "P2 violated.*no history deposited",
                   [](Evidence& evidence) { evidence.records.deposits.pop_back(); });
  for (const bool has_bodies : {true, false}) {
    expect_violation(run, "P2 violated.*expected event", [&](Evidence& evidence) {
      // Only bodies tell a registration that was sent twice from an order of another client.
      if (!has_bodies) evidence.last_body_height = run.get_setup_height();
      ++evidence.get_fill(FillType::taker).price;
    });
  }
  expect_violation(run, "P2 violated.*(bankruptcy price|to be 4:\\(none [0-9]+ [01] 2 )",
                   [](Evidence& evidence) { ++evidence.get_fill(FillType::liquidation).fee; });
}

void expect_ordering_violations(const RecordedRun& run) {
  for (const bool has_streams : {true, false}) {
    expect_violation(run, "P2 .*after action .* of its stream", [&](Evidence& evidence) {
      for (OrderRecord& order : evidence.records.orders) {
        order.stream.sequence = has_streams ? 1'000'000 - order.stream.sequence : 0;
        order.intended_time_us = 1'000'000'000 - order.intended_time_us;
      }
    });
  }
  expect_violation(run, "P2 .*before its envelope", [](Evidence& evidence) {
    for (UpdateRecord& record : evidence.records.updates) {
      for (OrderOutcome& outcome : record.update.outcomes) outcome.position += 1'000 * record.trader;
    }
  });
}

void expect_silence_violations(const RecordedRun& run) {
  expect_violation(run, "P3 .*neither an outcome nor a drop",
                   [](Evidence& evidence) { evidence.get_saved_order().resolution = Resolution::unresolved; });
  expect_violation(run, "P3 .*reported as dropped",
                   [](Evidence& evidence) { evidence.get_saved_order().resolution = Resolution::dropped; });
  expect_violation(run, "P3 .*never got its update", [](Evidence& evidence) {
    const auto is_maker_fill = [](const AccountUpdate& update) {
      return update.outcomes.empty() && !update.positions.empty();
    };
    evidence.find_update(is_maker_fill).height.value = summary_frame_height - 1;
  });
}

void expect_promise_violations(const RecordedRun& run) {
  for (const bool has_bodies : {true, false}) {
    expect_violation(run, "P3 .*promised order", [&](Evidence& evidence) {
      evidence.has_bodies = has_bodies;
      const auto results = run.get_node().read_range<PublishedResult>(
          "results", evidence.get_saved_order().saved_height - 12, 6, without_outputs);
      for (const PublishedResult& result : results) {
        if (!result.block.is_epoch_tail)
          evidence.get_saved_order().preconfirmation = {0, result.block.epoch.value, result.block.round.value};
      }
    });
  }
  // Histories of release 0.3.0 promise batches. Two beyond a block's tip, of which only the second is promised for that
  // block's round.
  const Block block =
      run.get_node().read_range<PublishedResult>("results", run.get_records().run.last_height, 1).at(0).block;
  const LaneTip tip = block.payload.lane_tips.at(0);
  const auto promise_batches_after = [&](const Hash& digest) {
    return [&, digest](Evidence& evidence) {
      evidence.records.promises.push_back({block.height.value, block.epoch.value, block.round.value, tip, {}});
      evidence.records.promises.push_back(
          {block.height.value, block.epoch.value + 9, 0, {tip.lane, tip.sequence + 1, {1}}, digest});
      evidence.records.promises.push_back(
          {block.height.value, block.epoch.value, block.round.value, {tip.lane, tip.sequence + 2, {2}}, {1}});
    };
  };
  expect_violation(run, "P3 .*its leader promised batch", promise_batches_after(tip.digest));
  // No history names the predecessors of these batches, but a later block carries them.
  expect_violation(run, "P3 .*its leader promised batch", [&](Evidence& evidence) {
    const Height height = evidence.get_saved_order().saved_height;
    const auto results = run.get_node().read_range<PublishedResult>("results", height, 12, without_outputs);
    evidence.records.promises.clear();
    for (const LaneTip& later_tip : results.back().block.payload.lane_tips)
      evidence.records.promises.push_back(
          {height, results[0].block.epoch.value, results[0].block.round.value, later_tip, {4}});
  });
  Findings findings;
  run.run_audit(promise_batches_after({3}), findings);
  EXPECT_EQ(findings.get_violation_count(), 0);
  EXPECT_EQ(findings.get_counts().at("promises_void_by_rival"), 1);
  EXPECT_GT(findings.get_counts().at("promises_reached"), 0);
}

void expect_preconfirmation_counts(const RecordedRun& run) {
  Findings recorded;
  run.run_audit([](Evidence&) {}, recorded);
  Findings planted;
  Height expected_block_count = 0;
  run.run_audit(
      [&](Evidence& evidence) {
        // One order is pre-confirmed as early as its expiry allows.
        std::vector<OrderRecord>& orders = evidence.records.orders;
        std::erase_if(orders, [](const OrderRecord& order) { return order.resolution != Resolution::finalized; });
        const auto last = std::ranges::max_element(orders, {}, &OrderRecord::saved_height);
        last->preconfirmation = {-1, UINT32_MAX, 0};
        expected_block_count = last->saved_height + max_expiry_blocks - last->expiry_height;
      },
      planted);
  Histogram recorded_histogram = recorded.get_histograms().at("blocks_from_preconfirmation_to_saved");
  const Histogram& histogram = planted.get_histograms().at("blocks_from_preconfirmation_to_saved");
  EXPECT_GT(histogram.at(expected_block_count), recorded_histogram[expected_block_count]);
}

void expect_read_violations(const RecordedRun& run) {
  const auto expect_in_read = [&](const std::string& pattern, const std::function<void(ReadRecord&)>& plant) {
    expect_violation(run, pattern, [&](Evidence& evidence) { plant(evidence.reads[0]); });
  };
  expect_in_read("P1 .*served a block", [](ReadRecord& read) { read.header->block_hash[0] ^= 1; });
  expect_in_read("P2 .*served another result", [](ReadRecord& read) { read.header->update_root[0] ^= 1; });
  expect_in_read("P4 .*is certified", [](ReadRecord& read) { read.status.height += 1'000'000; });
  expect_in_read("P4 .*reported 1 ms and the state stalled", [](ReadRecord& read) {
    read.status = {"stalled", read.status.height, 1, read.status.request_time_ms + 10'000};
  });
  EXPECT_THAT(run.run_audit([](Evidence& evidence) {
    NodeStatus& status = evidence.reads[0].status;
    status = {"stalled", status.height, status.age_ms + 10'000, status.request_time_ms + 10'000};
    evidence.status = R"({"state": "stalled", "finalized_height": 1, "age_ms": 86400000})";
  }),
              testing::IsEmpty());
  expect_in_read("P4 .*ms old, but", [](ReadRecord& read) {
    read.status = {"stalled", read.status.height, 0, read.status.request_time_ms + 2'000};
  });
  expect_in_read("P4 .*the state live", [](ReadRecord& read) {
    read.status = {"live", read.status.height, read.status.age_ms + 3'000, read.status.request_time_ms + 3'000};
  });
  expect_in_read("P4 .*block 0 .*the state live",
                 [](ReadRecord& read) { read.status = {"live", 0, 0, read.status.request_time_ms}; });
}

void expect_halt_violations(const RecordedRun& run) {
  EXPECT_THAT(run.run_audit([](Evidence& evidence) { evidence.records.stalls.push_back({5, 4'000'000, true}); }),
              testing::IsEmpty());
  expect_violation(run, "P4 .*never said stalled",
                   [](Evidence& evidence) { evidence.records.stalls.push_back({5, 4'000'000, false}); });
  expect_violation(run, "P4 .*ms old, but node-0 reported 0 ms", [](Evidence& evidence) {
    evidence.status = R"({"state": "stalled", "finalized_height": 1, "age_ms": 0})";
  });
  expect_violation(run, "P4 .*is certified", [&](Evidence& evidence) {
    evidence.last_served_height = evidence.records.run.last_height;
    evidence.status =
        fmt::format(R"({{"state": "live", "finalized_height": {}, "age_ms": 0}})", evidence.last_served_height + 1);
  });

  const ValidatorSets sets(decode_value<Genesis>(run.get_node().fetch("/v1/raw/genesis").value()));
  QuorumCertificate votes = run.get_node().read_range<PublishedResult>("results", 2, 1).at(0).block.parent;
  EXPECT_TRUE(sets.verify_quorum(votes));
  votes.signatures.resize(2);
  EXPECT_FALSE(sets.verify_quorum(votes));
}

void expect_privacy_violations(const RecordedRun& run) {
  Evidence evidence{run.get_records()};
  const AccountUpdate update = evidence.get_order_update();
  const auto expect_leak = [&](const std::string& pattern, const auto& plant) {
    PublishedResult result = run.get_node().read_range<PublishedResult>("results", update.height.value, 1).at(0);
    FullBlock bodies = run.get_node().read_range<FullBlock>("blocks", update.height.value, 1).at(0);
    std::erase_if(bodies.batches, [](const auto& entry) { return !entry.batch->body.has_entries(); });
    const auto batch = std::make_shared<Batch>(*bodies.batches.at(0).batch);
    plant(result.outputs, batch->body);
    bodies.batches.at(0).batch = batch;
    const CertifiedBlock block{result, bodies};
    Findings findings;
    check_published_data(block, std::array{HeightRecords{.updates = {{0, update}}}}, findings);
    OutputRegistry().add_outputs(block.result, findings);
    EXPECT_THAT(findings.get_messages(), Contains(ContainsRegex(pattern)));
  };
  expect_leak("P5 .*an envelope",
              [&](auto&, auto& batch) { std::ranges::copy(update.account, &batch.orders.entries.entries[0][3]); });
  expect_leak("P5 .*an envelope", [&](auto&, auto& batch) {
    std::ranges::copy(update.account, &batch.orders.witnesses.emplace_back()[99]);
  });
  expect_leak("P5 .*an output",
              [&](auto& outputs, auto&) { std::ranges::copy(update.account, &outputs[0].sealed_note[3]); });
  expect_leak("P5 .*not padded", [](auto& outputs, auto&) { outputs.resize(2); });
  expect_leak("P5 .*repeats", [](auto& outputs, auto&) { outputs[1].address = outputs[0].address; });
  expect_leak("P5 .*same session key", [](auto&, auto& batch) {
    batch.envelopes.resize(2);
    batch.envelopes.back()[envelope_commitment_offset] ^= 1;
  });
}

void expect_success(const RecordedRun& run, const std::function<void(Evidence&)>& plant, Findings& findings) {
  run.run_audit(plant, findings);
  EXPECT_THAT(findings.get_messages(), testing::IsEmpty());
}

void expect_silence_only_once_decided(const RecordedRun& run) {
  const auto add_unresolved_order = [](Height expiry_height) {
    return [expiry_height](Evidence& evidence) {
      evidence.records.run.end_time_ms = 0;
      evidence.records.orders.push_back(
          {.id = {1}, .expiry_height = expiry_height, .resolution = Resolution::unresolved});
    };
  };
  expect_violation(run, "P3 .*neither an outcome nor a drop", add_unresolved_order(1));
  Findings findings;
  expect_success(run, add_unresolved_order(run.get_records().run.last_height), findings);
  EXPECT_EQ(findings.get_count("orders_unresolved"), 1);
}

void expect_incomplete_nodes_to_be_named(const RecordedRun& run) {
  Findings with_gap;
  expect_success(run, [](Evidence& evidence) { evidence.missing_height = 2; }, with_gap);
  EXPECT_THAT(with_gap.get_notes(), Contains(ContainsRegex("node-0 .* lacks 1 earlier heights")));
  Findings with_down_node;
  expect_success(run, [](Evidence& evidence) { evidence.down_node_count = 1; }, with_down_node);
  EXPECT_THAT(with_down_node.get_notes(), Contains(ContainsRegex("node-0 does not answer")));
  EXPECT_EQ(with_down_node.get_count("nodes_compared"), 1);
  EXPECT_THAT([&] { run.run_audit([](Evidence& evidence) { evidence.down_node_count = 2; }); },
              testing::ThrowsMessage<std::runtime_error>(testing::StartsWith("no node answers")));
}

void expect_bodies_from_any_node(const RecordedRun& run) {
  const Height middle_height = run.get_records().run.last_height / 2;
  Findings pruned_on_one;
  expect_success(run, [&](Evidence& evidence) { evidence.first_body_heights[0] = middle_height; }, pruned_on_one);
  EXPECT_EQ(pruned_on_one.get_count("blocks_with_pruned_bodies"),
            pruned_on_one.get_count("blocks_with_missing_witnesses"));
  Findings pruned_on_both;
  expect_success(run, [&](Evidence& evidence) { evidence.first_body_heights.fill(middle_height); }, pruned_on_both);
  EXPECT_GT(pruned_on_both.get_count("blocks_with_pruned_bodies"),
            pruned_on_both.get_count("blocks_with_missing_witnesses"));
}

TEST(AuditTest, PassesRealRunAndFailsOnEachPlantedViolation) {
  const RecordedRun run;
  ASSERT_THAT(run.run_audit([](Evidence&) {}), testing::IsEmpty());
  ASSERT_THAT(run.run_audit([](Evidence& evidence) { evidence.has_bodies = false; }), testing::IsEmpty());
  expect_finality_violations(run);
  expect_determinism_violations(run);
  expect_double_execution_across_blocks(run);
  expect_ordering_violations(run);
  expect_silence_violations(run);
  expect_silence_only_once_decided(run);
  expect_incomplete_nodes_to_be_named(run);
  expect_bodies_from_any_node(run);
  expect_promise_violations(run);
  expect_preconfirmation_counts(run);
  expect_read_violations(run);
  expect_halt_violations(run);
  expect_privacy_violations(run);
}

TEST(AuditTest, PassesATraderThatSendsThroughSeveralStreams) {
  const harness::Cluster cluster({"--validators", "1", "--observers", "0"});
  cluster.finish_load(*cluster.start_load(
      {"--duration=2", "--top-trader-percent=90", "--max-client-rate=500", "--connection-threads=2"}));
  std::set<uint64_t> stream_ids;
  for (const OrderRecord& order : HistoryFile(cluster.get_path("history")).read_records(summary_frame_height).orders) {
    if (order.trader == 0) stream_ids.insert(order.stream.id);
  }
  EXPECT_EQ(stream_ids.size(), 2);
}

TEST(AuditTest, ChecksSeveralRunsOnOneChainAndSaysWhenAHistoryIsMissing) {
  const harness::Cluster cluster({"--validators", "1", "--observers", "0"});
  const std::string directory = cluster.get_devnet().directory;
  for (const char* name : {"1", "2"}) {
    harness::run_tuvalo_to_success({"load", "--devnet", directory, "--duration", "1", "--seed", name, "--drain-timeout",
                                    "120", "--history", cluster.get_path(name)});
  }
  const auto run_check = [&](const harness::Arguments& options) {
    return harness::run_tuvalo(
        harness::join_arguments({"check", "--devnet", directory, "--history", cluster.get_path("2")}, options));
  };
  EXPECT_THAT(run_check({"--strict", "--history", cluster.get_path("1")}).output,
              ContainsRegex("check passed: .* 2000 orders"));
  const auto inconclusive = run_check({});
  EXPECT_EQ(inconclusive.exit_code, 1);
  EXPECT_THAT(inconclusive.output + inconclusive.errors, ContainsRegex("in none of the histories.*check inconclusive"));
  EXPECT_THAT(run_check({"--strict"}).errors, ContainsRegex("P2 cannot be verified"));
  EXPECT_THAT(run_check({"--history", cluster.get_path("2")}).errors, ContainsRegex("named twice"));
}

}  // namespace
}  // namespace tuvalo::audit

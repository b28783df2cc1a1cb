#include "sim/scenario.hpp"

#include <spdlog/spdlog.h>

#include "sim/byzantine.hpp"
#include "sim/operators.hpp"
#include "sim/trader.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Height;

constexpr HostId first_trader_host = 32;
constexpr size_t trader_count = 3;
constexpr Duration recovery_timeout = 20s;

TUVALO_NAMED_ENUM(Fault, kill, restart, cut_power, cut_all_power, tear_write, pause, partition, halt, lose_packets,
                  add_delay, reset_connections, skew_clock, step_clocks, slow_machine, damage_disk, misbehave,
                  swap_twins, heal)

// Validator 0 may be Byzantine, and the last genesis validator may lose its disk. In a set of four or five only one of
// them is faulty. Their stake stays under a third, even after an honest validator has left and another is jailed.
ClusterOptions draw_options(uint64_t seed, FaultProfile profile) {
  std::mt19937_64 random(~seed);
  ClusterOptions options{seed};
  options.stakes_usd.resize(std::array{4, 4, 4, 5, 5, 7}[random() % 6]);
  for (uint64_t& stake : options.stakes_usd) stake = 10'000 + random() % 4'000;
  options.stakes_usd.front() = options.stakes_usd.back() = options.stakes_usd.size() == 7 ? 7'000 : 9'000;
  options.epoch_blocks = std::array{50, 50, 64, 1000}[random() % 4];
  options.snapshot_blocks = 10 + random() % 60;
  options.jail_after_blocks = random() % 4 == 0 ? 200 : 12'000;
  options.max_network_delay = std::array<Duration, 4>{300us, 1500us, 1500us, 15ms}[random() % 4];
  options.has_network_threads = random() % 2 == 0;
  if (random() % 3 == 0) options.max_pool_bytes = 0;
  // At the middle value, lanes switch back and forth.
  options.max_guard_push_orders_per_second = std::array{0, 100, 500'000}[random() % 3];
  if (seed % 2 == 0) options.max_body_bytes = unpruned_body_bytes;
  if (profile == FaultProfile::epoch_changes) options.epoch_blocks = protocol::min_epoch_blocks;
  return options;
}

class Scenario {
 public:
  Scenario(uint64_t seed, FaultProfile profile)
      : cluster_(draw_options(seed, profile)),
        scheduler_(cluster_.scheduler),
        checker_(cluster_.checker),
        operators_(cluster_) {
    const size_t validator_count = cluster_.hosts.size();
    const bool has_byzantine = scheduler_.draw_chance(55);
    if (has_byzantine) byzantine_ = &cluster_.hosts.front();
    if (!has_byzantine || validator_count == 7) fragile_ = &cluster_.hosts.back();
    if (has_byzantine) checker_.mark_faulty(0);
    plan_staking();
    if (has_byzantine && scheduler_.draw_chance(30)) {
      twin_ = &cluster_.add_host(0);
      swap_twins();
    }
    add_traders();
    // Each seed leaves some faults out, so that the others go deeper.
    for (uint8_t fault = 0; fault <= static_cast<uint8_t>(get_last_value(Fault{})); ++fault) {
      if (scheduler_.draw_chance(50)) faults_.push_back(static_cast<Fault>(fault));
    }
    faults_.insert(faults_.end(), {Fault::heal, Fault::misbehave, Fault::damage_disk});
    if (profile == FaultProfile::epoch_changes) {
      faults_ = {Fault::cut_power, Fault::cut_all_power, Fault::tear_write, Fault::damage_disk, Fault::heal};
      epoch_change_percent_ = 70;
    }
  }

  RunReport run() {
    cluster_.start_all();
    misbehave();
    if (scheduler_.draw_chance(80)) scheduler_.run_for(1200ms);
    if (scheduler_.draw_chance(15)) keep_down_for_epochs();
    if (newcomer_ != nullptr && scheduler_.draw_chance(40)) wait_for_join();
    for (uint64_t count = 4 + scheduler_.draw(16); count > 0 && checker_.get_violation().empty(); --count) {
      if (scheduler_.draw_chance(epoch_change_percent_)) wait_for_epoch_change();
      inject(faults_[scheduler_.draw(faults_.size())], cluster_.hosts[scheduler_.draw(cluster_.hosts.size())]);
      scheduler_.run_for(scheduler_.draw({}, scheduler_.draw_chance(30) ? 30ms : 900ms));
    }
    if (checker_.get_violation().empty()) check_recovery();
    return {checker_.get_violation(), summarize()};
  }

 private:
  // One is direct, one is light and one is faulty. Each often starts on the validator that may be Byzantine.
  void add_traders() {
    for (size_t i = 0; i < trader_count; ++i) {
      TraderOptions options{i == 1 ? client::PromisePath::light : client::PromisePath::direct, i + 1 == trader_count};
      if (scheduler_.draw_chance(40)) options.preferred_validator = 0;
      traders_.emplace_back(cluster_, first_trader_host + i, options);
    }
    std::set<PathMisuse> misuses;
    for (const PathMisuse misuse :
         {PathMisuse::skip_ingress, PathMisuse::vary_witnesses, PathMisuse::submit_bad_witnesses}) {
      if (scheduler_.draw_chance(35)) misuses.insert(misuse);
    }
    set_path_misuse(cluster_, first_trader_host + trader_count - 1, misuses);
  }

  void plan_staking() {
    const size_t validator_count = cluster_.hosts.size();
    if (scheduler_.draw_chance(30)) operators_.add_stake(1, 1 + scheduler_.draw(3'000));
    if (scheduler_.draw_chance(30)) operators_.enqueue(2, protocol::Unbond{protocol::Stake(500'000'000)});
    if (scheduler_.draw_chance(25)) operators_.rotate_consensus_key(1);
    const bool has_leaver = validator_count > 4 && scheduler_.draw_chance(40);
    if (has_leaver) operators_.enqueue(3, protocol::Leave{});
    may_any_disk_fail_ = validator_count > 4 && byzantine_ == nullptr && !has_leaver &&
                         cluster_.genesis.parameters.jail_after_blocks > 1000;
    if (scheduler_.draw_chance(30)) newcomer_ = &operators_.join(10'000);
  }

  // Returns at a random moment between the choice of the next validator set and its first blocks.
  void wait_for_epoch_change() {
    const auto is_pending = [&] {
      const execution::BlockResultPtr result = checker_.find_result(checker_.get_executed_height());
      return result && (result->pending_epoch || result->next_epoch);
    };
    if (scheduler_.run_until(is_pending, 2500ms)) scheduler_.run_for(scheduler_.draw({}, 200ms));
  }

  void inject(Fault fault, Host& host) {
    spdlog::info("fault: {}, host {}", get_name(fault), host.id);
    HostConditions& link = cluster_.fabric.edit_conditions(host.id);
    switch (fault) {
      case Fault::kill:
        return cluster_.kill(host);
      case Fault::restart:
        cluster_.kill(host);
        return cluster_.start(host);
      case Fault::cut_power:
        cluster_.cut_power(host);
        return start_later(host);
      case Fault::cut_all_power:
        for (Host& each : cluster_.hosts) cluster_.cut_power(each);
        for (Host& each : cluster_.hosts) start_later(each);
        return;
      case Fault::tear_write:
        cluster_.tear_next_write(host);
        return start_later(host);
      case Fault::pause:
        draw_machine(host).paused_until = scheduler_.get_now() + scheduler_.draw({}, 1500ms);
        return;
      case Fault::partition:
        return partition();
      case Fault::halt:
        return check_halt();
      case Fault::lose_packets:
        link.loss_percent = scheduler_.draw(30);
        return;
      case Fault::add_delay:
        link.extra_delay = scheduler_.draw({}, 150ms);
        return;
      case Fault::reset_connections:
        return cluster_.fabric.reset_connections(draw_any_host(), scheduler_.draw({}, 100ms));
      case Fault::skew_clock:
        draw_machine(host).clock_skew_ms = static_cast<int64_t>(scheduler_.draw(800)) - 400;
        return;
      case Fault::step_clocks:
        return step_clocks();
      case Fault::slow_machine:
        (scheduler_.draw_chance(50) ? host.conditions.disk_latency : host.conditions.compute_latency) =
            scheduler_.draw(1ms, 80ms);
        return;
      case Fault::damage_disk:
        return damage_disk();
      case Fault::misbehave:
        return misbehave();
      case Fault::swap_twins:
        return swap_twins();
      case Fault::heal:
        return heal();
    }
  }

  MachineConditions& draw_machine(Host& host) {
    return scheduler_.draw_chance(80) ? host.conditions : traders_[scheduler_.draw(trader_count)].conditions;
  }

  void start_later(Host& host) {
    scheduler_.run_after(scheduler_.draw({}, 600ms), [this, &host] {
      if (!removed_hosts_.contains(host.id)) cluster_.start(host);
    });
  }

  std::vector<HostId> list_all_hosts() const {
    std::vector<HostId> ids;
    ids.reserve(cluster_.hosts.size() + trader_count);
    for (const Host& host : cluster_.hosts) ids.push_back(host.id);
    for (size_t i = 0; i < trader_count; ++i) ids.push_back(first_trader_host + i);
    return ids;
  }

  HostId draw_any_host() {
    const std::vector<HostId> ids = list_all_hosts();
    return ids[scheduler_.draw(ids.size())];
  }

  void partition() {
    const uint64_t side = scheduler_.draw_chance(50) ? scheduler_.draw() : uint64_t{1} << draw_any_host();
    const uint64_t directions = 1 + scheduler_.draw(3);
    spdlog::info("partition: side {:#x}, directions {}", side, directions);
    cluster_.fabric.heal_links();
    for (const HostId inside : list_all_hosts()) {
      for (const HostId outside : list_all_hosts()) {
        if ((side >> inside & 1) == 0 || (side >> outside & 1) != 0) continue;
        if ((directions & 1) != 0) cluster_.fabric.cut_link(inside, outside);
        if ((directions & 2) != 0) cluster_.fabric.cut_link(outside, inside);
      }
    }
  }

  // P4. No validator reaches another, so at most the blocks that already have their votes become final.
  void check_halt() {
    for (const Host& sender : cluster_.hosts) {
      for (const Host& receiver : cluster_.hosts) cluster_.fabric.cut_link(sender.id, receiver.id);
    }
    const Height height = checker_.get_finalized_height();
    scheduler_.run_for(scheduler_.draw(500ms, 2500ms));
    if (checker_.get_finalized_height() > height + 3) checker_.fail("P4: blocks became final without a quorum");
    cluster_.fabric.heal_links();
  }

  // Steps the clocks of any set of validators, and corrects them some seconds later.
  void step_clocks() {
    const int64_t skew_ms = std::array{-60'000, -3'000, 3'000, 60'000}[scheduler_.draw(4)];
    const uint64_t host_percent = 25 * (1 + scheduler_.draw(4));
    for (Host& host : cluster_.hosts) {
      if (!scheduler_.draw_chance(host_percent)) continue;
      host.conditions.clock_skew_ms = skew_ms;
      scheduler_.run_after(scheduler_.draw(1s, 4s), [&host] { host.conditions.clock_skew_ms = 0; });
    }
  }

  void keep_down_for_epochs() {
    Host& host = cluster_.hosts[scheduler_.draw_chance(50) ? 1 : cluster_.genesis.validators.size() - 1];
    cluster_.cut_power(host);
    scheduler_.run_for(scheduler_.draw(5s, 12s));
    cluster_.start(host);
  }

  // The faults begin as the newcomer joins, or once it has been down for up to two epochs.
  void wait_for_join() {
    const bool is_late = scheduler_.draw_chance(50);
    if (is_late) cluster_.kill(*newcomer_);
    const bool has_joined = scheduler_.run_until([&] { return cluster_.is_member(*newcomer_); }, 4s);
    if (has_joined && is_late) scheduler_.run_for(scheduler_.draw({}, 5s));
  }

  void damage_disk() {
    if (fragile_ == nullptr) return;
    if (may_any_disk_fail_ && fragile_->validator && cluster_.has_caught_up(checker_.get_executed_height())) {
      scheduler_.run_for(500ms);  // for the last one to backfill its history
      fragile_ = &cluster_.hosts[scheduler_.draw(cluster_.genesis.validators.size())];
      backup_.reset();
    }
    Host& host = *fragile_;
    const uint64_t choice = scheduler_.draw(4);
    if (choice == 0 || (choice == 1 && !backup_)) {
      backup_ = host.disk->copy_disk();
      return;
    }
    cluster_.kill(host);
    if (choice == 1) {
      spdlog::info("host {} gets an old disk", host.id);
      // A rollback that no peer can contradict during a halt counts toward the faulty third.
      checker_.on_old_disk(host.validator_index);
      cluster_.replace_disk(host, backup_->copy_disk());
    } else if (choice == 2) {
      spdlog::info("host {} gets an empty disk", host.id);
      cluster_.replace_disk(host, std::make_unique<storage::MemoryFileSystem>());
    } else {
      for (uint64_t count = 1 + scheduler_.draw(5); count > 0; --count) {
        const auto path = host.disk->flip_random_bit(scheduler_.draw());
        spdlog::info("host {} has a flipped bit in {}", host.id, path.value_or("no file").string());
      }
    }
    cluster_.start(host);
  }

  void misbehave() {
    if (byzantine_ == nullptr) return;
    std::set<Misbehavior> misbehaviors;
    for (uint64_t count = scheduler_.draw(5); count > 0; --count) {
      const auto misbehavior =
          static_cast<Misbehavior>(scheduler_.draw(static_cast<uint64_t>(get_last_value(Misbehavior{})) + 1));
      spdlog::info("validator 0 will {}", get_name(misbehavior));
      misbehaviors.insert(misbehavior);
    }
    set_misbehavior(cluster_, *byzantine_, misbehaviors);
  }

  void swap_twins() {
    if (twin_ == nullptr) return;
    for (const HostId peer : list_all_hosts()) {
      const bool sees_twin = scheduler_.draw_chance(50);
      cluster_.fabric.choose_twin(peer, sees_twin ? twin_->id : 0, sees_twin ? 0 : twin_->id);
    }
  }

  // Clocks stay skewed, and the Byzantine validator goes on misbehaving.
  void heal() {
    cluster_.fabric.heal_links();
    for (Host& host : cluster_.hosts) {
      HostConditions& link = cluster_.fabric.edit_conditions(host.id);
      link.extra_delay = {};
      link.loss_percent = 0;
      host.conditions = {.clock_skew_ms = host.conditions.clock_skew_ms};
      if (host.has_failing_disk) cluster_.cut_power(host);
      cluster_.start(host);
    }
  }

  void remove_faulty_hosts() {
    for (Host* host : {byzantine_, twin_, fragile_}) {
      if (host == nullptr) continue;
      spdlog::info("host {} stays down", host->id);
      cluster_.cut_power(*host);
      removed_hosts_.insert(host->id);
    }
  }

  void expect_within_timeout(std::string_view expectation, const std::function<bool()>& condition) {
    const auto is_decided = [&] { return !checker_.get_violation().empty() || condition(); };
    if (scheduler_.run_until(is_decided, recovery_timeout)) return;
    cluster_.log_status();
    checker_.fail("liveness: timeout waiting until {}", expectation);
  }

  // The faulty trader discards or corrupts most of its own submissions, and no leader carries a registration. So the
  // chain's time to register it starts with the first that leaves intact. Its SDK must go on submitting until then.
  void wait_for_intact_registration() {
    struct Submissions {
      size_t count = 0;
      bool has_intact = false;
    };
    const auto submissions = std::make_shared<Submissions>();
    auto& filter = cluster_.fabric.edit_conditions(first_trader_host + trader_count - 1).filter;
    if (!filter) return;
    filter = [submissions, misuse = filter](HostId host, uint16_t port, const net::SharedFrame& frame) {
      net::SharedFrame sent = misuse(host, port, frame);
      if (!std::holds_alternative<protocol::Submit>(decode<protocol::TraderMessage>(*frame).value())) return sent;
      ++submissions->count;
      submissions->has_intact |= sent && *sent == *frame;
      return sent;
    };
    const Instant deadline = scheduler_.get_now() + 10 * recovery_timeout;
    while (!submissions->has_intact && checker_.get_violation().empty() && scheduler_.get_now() < deadline) {
      expect_within_timeout("the faulty trader submits again",
                            [&, count = submissions->count] { return submissions->count > count; });
    }
  }

  void check_recovery() {
    spdlog::info("healing for good");
    heal();
    if (scheduler_.draw_chance(30)) remove_faulty_hosts();
    const Height height = checker_.get_finalized_height() + 5;
    expect_within_timeout("blocks resume", [&] { return checker_.get_executed_height() >= height; });
    expect_within_timeout("every honest member votes", [&] { return cluster_.has_caught_up(height); });
    // Traders would hide a dead lane by moving to another validator.
    const protocol::LaneTips tips = checker_.get_finalized_tips();
    expect_within_timeout("every honest lane advances", [&] { return cluster_.have_lanes_advanced(tips); });
    for (Trader& trader : traders_) {
      if (&trader == &traders_.back() && trader.get_saved_count() == 0) wait_for_intact_registration();
      const size_t saved_count = trader.get_saved_count();
      expect_within_timeout("each trader saves an order", [&] { return trader.get_saved_count() > saved_count; });
      trader.stop_trading();
    }
    expect_within_timeout("every order ends", [&] {
      return std::ranges::all_of(traders_, [](const Trader& trader) { return trader.get_unresolved_count() == 0; });
    });
    scheduler_.run_for(200ms);
    expect_within_timeout("every broken promise is slashed", [&] { return cluster_.promises.is_settled(); });
    for (Trader& trader : traders_) trader.check_history();
  }

  std::string summarize() const {
    size_t saved_count = 0;
    size_t dropped_count = 0;
    for (const Trader& trader : traders_) {
      saved_count += trader.get_saved_count();
      dropped_count += trader.get_dropped_count();
    }
    const execution::BlockResultPtr result = checker_.find_result(checker_.get_executed_height());
    return fmt::format(
        "ms={} tasks={} blocks={} epochs={} saved={} dropped={} fills={} transfers={} slashed={} {} root={}",
        scheduler_.get_now().time_since_epoch() / 1ms, scheduler_.get_task_count(), checker_.get_finalized_height(),
        checker_.get_epoch_info().epoch, saved_count, dropped_count, checker_.get_fill_count(),
        checker_.get_transfer_count(), checker_.get_slashed_count(), cluster_.promises.summarize(),
        result ? to_hex(std::span(result->header.hash).first(8)) : "none");
  }

  Cluster cluster_;
  Scheduler& scheduler_;
  Checker& checker_;
  Operators operators_;
  std::deque<Trader> traders_;
  std::vector<Fault> faults_;
  uint64_t epoch_change_percent_ = cluster_.genesis.parameters.epoch_blocks < 100 ? scheduler_.draw(25) : 0;
  Host* byzantine_ = nullptr;
  Host* twin_ = nullptr;
  Host* fragile_ = nullptr;
  Host* newcomer_ = nullptr;
  std::set<HostId> removed_hosts_;
  bool may_any_disk_fail_ = false;  // one at a time
  std::unique_ptr<storage::MemoryFileSystem> backup_;
};

}  // namespace

RunReport run_scenario(uint64_t seed, FaultProfile profile) { return Scenario(seed, profile).run(); }

}  // namespace tuvalo::sim

#include "consensus/adversary_testing.hpp"
#include "consensus/swarm_testing.hpp"

namespace tuvalo::consensus {
namespace {

// Validator 0 is the faulty one. It holds less than a third of every row.
SwarmOptions draw_options(uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::vector<std::vector<std::vector<uint64_t>>> stake_tables{
      {{1, 1, 1, 1}},
      {{3, 2, 4, 1}, {1, 1, 1, 1}, {2, 5, 1, 1}},
      {{1, 1, 1, 1, 0}, {2, 0, 3, 2, 2}, {0, 1, 1, 0, 1}, {3, 2, 2, 2, 2}},
      {{6, 3, 3, 3, 2, 2, 1}, {1, 1, 1, 1, 1, 1, 1}}};
  SwarmOptions options{seed, stake_tables[random() % stake_tables.size()]};
  if (random() % 4 != 0) options.epoch_length_blocks = 3 + random() % 30;
  if (random() % 2 == 0) options.twins = {0};
  options.max_delay = std::array{1ms, 3ms, 30ms}[random() % 3];
  options.sync_latency = std::array<Duration, 3>{300us, 3ms, 15ms}[random() % 3];
  return options;
}

class RandomFaults {
 public:
  explicit RandomFaults(uint64_t seed) : swarm_(draw_options(seed)) {
    swarm_.filter = [this](size_t from, size_t to, const Message& message) -> std::optional<Duration> {
      if (cut_links_.contains({from, to})) return std::nullopt;
      if ((lossy_types_ >> message.index() & 1) == 0 || swarm_.draw(100) >= loss_percent_) return Duration();
      if (swarm_.draw(2) == 0) return std::nullopt;
      return swarm_.draw({}, 300ms);
    };
  }

  std::string run() {
    swarm_.start_all();
    for (int step = 0; step < 30; ++step) {
      swarm_.run_for(swarm_.draw({}, swarm_.draw(3) == 0 ? 20ms : 500ms));
      inject_fault(swarm_.draw(swarm_.nodes.size()));
    }
    heal();
    if (swarm_.draw(2) == 0) {
      for (size_t i = 0; i < swarm_.nodes.size(); ++i) {
        if (!swarm_.nodes[i].is_honest) swarm_.crash(i);
      }
    }
    if (!swarm_.wait_for_blocks(10, 15s)) swarm_.auditor.report("no progress after healing");
    return swarm_.auditor.get_violation();
  }

 private:
  void heal() {
    cut_links_.clear();
    loss_percent_ = 0;
    swarm_.start_all();
  }

  void partition() {
    const uint64_t side = swarm_.draw(uint64_t{1} << swarm_.nodes.size());
    const bool is_one_way = swarm_.draw(3) == 0;
    cut_links_.clear();
    for (size_t from = 0; from < swarm_.nodes.size(); ++from) {
      for (size_t to = 0; to < swarm_.nodes.size(); ++to) {
        const bool is_sender_inside = (side >> from & 1) != 0;
        const bool is_receiver_inside = (side >> to & 1) != 0;
        if (is_sender_inside != is_receiver_inside && (is_sender_inside || !is_one_way)) cut_links_.emplace(from, to);
      }
    }
  }

  // A disk rolled back while the chain is halted can go unnoticed, so its owner counts as faulty.
  void replace_disk() {
    Swarm::Node& node = swarm_.nodes[0];
    if (!old_disk_) {
      old_disk_ = node.disk;
      return;
    }
    swarm_.crash(0);
    node.is_honest = false;
    node.disk = *old_disk_;
    if (swarm_.draw(3) == 0) node.disk.safety_record.reset();
    swarm_.start(0);
  }

  void inject_fault(size_t target) {
    switch (swarm_.draw(12)) {
      case 0:
      case 1:
        return partition();
      case 2:
        loss_percent_ = swarm_.draw(90);
        lossy_types_ = swarm_.draw(uint64_t{1} << std::variant_size_v<Message>);
        return;
      case 3:
        return swarm_.crash(target);
      case 4:
        swarm_.crash(target);
        return swarm_.start(target);
      case 5:
        if (swarm_.draw(2) == 0) return;
        for (size_t i = 0; i < swarm_.nodes.size(); ++i) swarm_.crash(i);
        return swarm_.start_all();
      case 6:
        swarm_.nodes[target].paused_until = swarm_.get_now() + swarm_.draw({}, 400ms);
        return;
      case 7:
        return replace_disk();
      case 8:
        swarm_.nodes[target].clock_skew_ms = static_cast<int64_t>(swarm_.draw(800)) - 400;
        swarm_.nodes[target].execution_latency = swarm_.draw(1ms, 200ms);
        return;
      default:
        return heal();
    }
  }

  Swarm swarm_;
  std::set<std::pair<size_t, size_t>> cut_links_;
  uint64_t loss_percent_ = 0;
  uint64_t lossy_types_ = 0;
  std::optional<Swarm::Disk> old_disk_;
};

}  // namespace

std::string run_random_faults(uint64_t seed) { return RandomFaults(seed).run(); }

}  // namespace tuvalo::consensus

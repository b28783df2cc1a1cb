// A node's Prometheus metrics. No name, label or value reveals an account, a price or a size.
#pragma once

#include <memory>
#include <string>

#include "util/time.hpp"

namespace tuvalo::node {

// The steps of an order's path through a validator.
enum class Stage : uint8_t {
  cutoff,       // last promise, to payload built
  payload,      // proposal received, to every batch held
  log_sync,     // every batch held, to synced
  witnesses,    // every batch held, to its witnesses known to be durable
  safety_sync,  // one write of the safety record
  consensus,    // proposal received, to final
  verdicts,     // final, to every verdict decided
  execution,    // verdicts decided, to executed and settled
  certificate,  // executed, to signed by more than a third of stake
  core_delay,   // how late the core loop's timer fires
};

const char* get_name(Stage stage);

// What traders send and are refused follows from their collateral and their orders' contents, so only the operator sees
// it.
enum class Audience : uint8_t { everyone, operator_only };

// Thread-safe.
class Metrics {
 public:
  Metrics();
  ~Metrics();

  void observe(Stage stage, Duration duration);
  // `name` gets the prefix "tuvalo_". A name that ends in "_total" is a counter, and its value must not fall.
  void set_value(const std::string& name, const std::string& help, double value);
  void set_value(const std::string& name, const std::string& help, const std::string& reason, double value);

  // Sets the process's processor time and resident memory.
  void update_process_values();

  std::string format_text() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::node

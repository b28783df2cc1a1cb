// The whole check, on given nodes and histories.
#pragma once

#include <ostream>

#include "check/node_reader.hpp"
#include "load/history.hpp"
#include "trace/trace.hpp"

namespace tuvalo::check {

struct CheckInputs {
  protocol::Genesis genesis;
  trace::TraceHeader header;
  bool is_strict = false;
  NodeReaders nodes;
  std::vector<load::HistoryReader> histories;
  // How long nodes may take to reach the highest height that a client verified, as after a restart.
  Duration catch_up_timeout = 30s;
};

// Returns the first violation. A node that is down or behind is none: `output` names it.
[[nodiscard]] Result<> check_cluster(CheckInputs inputs, std::ostream& output);

}  // namespace tuvalo::check

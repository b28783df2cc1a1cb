// Reads the scenario files that the tests of both SDKs share.
#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <iterator>
#include <sstream>

namespace tuvalo::client {

struct ScenarioStep {
  std::string event;
  std::vector<std::string> fields;

  uint64_t get_number(size_t index) const { return std::stoull(fields.at(index)); }
};

// Calls `run_step` for each line of tests/scenarios/`name`.txt that is neither empty nor a comment.
void run_scenarios(const std::string& name, const auto& run_step) {
  std::ifstream file("tests/scenarios/" + name + ".txt");
  size_t step_count = 0;
  for (std::string line; std::getline(file, line);) {
    if (line.empty() || line.starts_with('#')) continue;
    SCOPED_TRACE(line);
    std::istringstream words(line);
    ScenarioStep step;
    words >> step.event;
    step.fields.assign(std::istream_iterator<std::string>(words), {});
    run_step(step);
    ++step_count;
  }
  EXPECT_GT(step_count, 0);
}

}  // namespace tuvalo::client

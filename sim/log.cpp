#include "sim/log.hpp"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace tuvalo::sim {
namespace {

const Scheduler* log_source = nullptr;
bool is_log_enabled = false;

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    const double seconds =
        log_source ? std::chrono::duration<double>(log_source->get_now().time_since_epoch()).count() : 0;
    const std::optional<size_t> host = log_source ? log_source->get_running_host() : std::nullopt;
    fmt::print(stderr, "{:9.4f} {:>3} {}\n", seconds, host ? std::to_string(*host) : "sim", message.payload);
  }
  void flush_() override {}
};

}  // namespace

void enable_log() {
  is_log_enabled = true;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("sim", std::make_shared<VirtualTimeSink>()));
}

void set_log_source(const Scheduler* scheduler) {
  log_source = scheduler;
  spdlog::set_level(is_log_enabled ? spdlog::level::debug : spdlog::level::off);
}

}  // namespace tuvalo::sim

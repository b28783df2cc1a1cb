// Signs, on request, that a final block and its ancestors lack a promised order. It reads them on its own thread.
#pragma once

#include <mutex>

#include "node/validator_context.hpp"
#include "promises/absence_queue.hpp"

namespace tuvalo::node {

// Thread-safe.
class AbsenceService {
 public:
  explicit AbsenceService(ValidatorContext& context);

  // For every epoch, in ascending order.
  void add_committee(const protocol::CommitteePtr& committee);
  void set_keys(const execution::KeyRing& keys);
  protocol::AbsenceReply poll_reply(const std::string& host, protocol::PromisedLeaves request);

 private:
  void run_next_search();
  protocol::AbsenceReply search_and_sign(const protocol::PromisedLeaves& request) const;

  ValidatorContext& context_;
  net::Loop& loop_;
  // Used on `loop_`.
  std::vector<protocol::CommitteePtr> committees_;
  execution::KeyRing keys_;

  std::mutex mutex_;
  promises::AbsenceQueue queue_;
  bool is_search_scheduled_ = false;
};

}  // namespace tuvalo::node

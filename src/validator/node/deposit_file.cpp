#include "node/deposit_file.hpp"

#include <spdlog/spdlog.h>

#include "storage/format.hpp"

namespace tuvalo::node {

using execution::DepositRequest;
using storage::ErrorKind;
using storage::FrameType;
using storage::StorageResult;

constexpr std::string_view encryption_context = "deposits";

StorageResult<DepositRequest> DepositFile::read_queue() const {
  StorageResult<DepositRequest> queue =
      storage::read_framed_file(file_system_, FrameType::deposit_queue, path_)
          .and_then([&](const Bytes& sealed) { return key_.open(encryption_context, sealed); })
          .and_then([&](const Bytes& plaintext) { return storage::decode_stored<DepositRequest>(plaintext, path_); });
  if (queue || has_error(queue, ErrorKind::fatal)) return queue;
  if (has_error(queue, ErrorKind::damaged)) spdlog::error("{}; send uncredited deposits again", queue.error().message);
  return DepositRequest{};
}

StorageResult<> DepositFile::write_queue(const DepositRequest& queue) const {
  return file_system_.replace_file(path_,
                                   make_frame(FrameType::deposit_queue, key_.seal(encryption_context, encode(queue))));
}

}  // namespace tuvalo::node

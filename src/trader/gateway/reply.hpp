// How a handler answers its request. The account's loop bounds the gateway's rate, so it can leave the building of a
// body to a server thread.
#pragma once

#include "gateway/api_error.hpp"

namespace tuvalo::gateway {

// How far an action must get before its request is answered.
enum class ReplyStage : uint8_t { preconfirmed, sequenced, saved };

class ReplyBody {
 public:
  ReplyBody() = default;
  template <std::convertible_to<json::value> Value>
  ReplyBody(Value value) : value_(std::move(value)) {}
  // `builder` may run on another thread, so it must own what it reads.
  static ReplyBody defer(std::function<json::value()> builder) {
    ReplyBody body;
    body.builder_ = std::move(builder);
    return body;
  }

  bool is_deferred() const { return builder_ != nullptr; }
  json::value build() && { return is_deferred() ? builder_() : std::move(value_); }

 private:
  json::value value_;
  std::function<json::value()> builder_;
};

using Reply = std::function<void(ApiResult<ReplyBody>)>;

inline ApiResult<json::value> build_result(ApiResult<ReplyBody> result) {
  if (!result) return tl::unexpected(std::move(result.error()));
  return std::move(*result).build();
}

}  // namespace tuvalo::gateway
